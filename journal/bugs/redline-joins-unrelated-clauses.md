# redline-joins-unrelated-clauses: a deleted clause and a new subclause showed as one line with a changed level

A model tester found it in release 0.4.0. Alice cuts a clause, and Bob adds a subclause just above.

**Cause.** The comparison aligned the two newlines, and any equal word or period before them.

**Fix.** `ReplacedLines` keeps two lines apart if different users deleted and added them, their formats differ, and under half of their text is equal.

**Test.** `DeclaredCreditsTest.separatesDeletedClauseFromSubclauseThatAnotherUserAdds`.
