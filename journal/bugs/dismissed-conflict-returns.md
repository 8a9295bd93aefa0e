# dismissed-conflict-returns: a dismissed conflict was open again after 10 idle seconds

A model tester found this regression after release 0.3.0. Two equal clauses with conflicts were cut, one was pasted, and its conflict was dismissed. Then the other one opened there, also in a frozen document.

**Cause.** The second mark had yielded the paste to the first. That did not change it, so it was not stored. The next worker replayed the paste for it alone.

**Fix.** A mark that yields is stored, before the mark that took the passage.

**Test.** `MarkReloadTest.loadsTheConflictsThatTheLiveTableHas` compares a table that stays in memory with one that is reloaded at random.
