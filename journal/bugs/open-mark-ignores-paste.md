# open-mark-ignores-paste: a mark stayed behind when its text was pasted elsewhere

A model tester found two cases after release 0.3.0: a clause in which an editor on an unproven base had deleted `not`, and a cut of only a part of a marked passage.

**Cause.** Only ended marks followed a paste, and both of these stay open.

**Fix.** The empty mark of an unproven base moves to a paste that resembles the other side's wording, which its user may read. A mark that has lost a part grows to cover the paste of that part, and so everything between the two. A passage of over 256 characters without wordings keeps no text, and stays open only on its remainder.

**Tests.** `MarkPersistenceTest.movesARestrictedEmptyMarkToThePasteOfItsCut` and `coversAPartOfItsPassageThatIsMoved` fail without the fix.

[partial-cut-grows-mark](partial-cut-grows-mark.md) later replaced the growth by a separate mark.
