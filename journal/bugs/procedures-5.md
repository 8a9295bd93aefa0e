# procedures-5: a conflict that the SDK of 0.2.0 reported was dropped

A model tester found it in release 0.3.0. That SDK reports the range without its pending text, which can be empty, and reports it again once the edit is saved.

**Cause.** The owner took the insert in the empty range for a resolution, and ignored the second report.

**Fix.** An empty mark without wordings grows to cover an insert at its index. A repeated report extends its own open mark.

**Tests.** `MarkPersistenceTest.coversTheInsertThatAnEmptyMarkPrecedes` and `widensAMarkThatIsRepeatedWithALongerRange`.
