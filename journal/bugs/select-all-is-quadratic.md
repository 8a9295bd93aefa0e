# select-all-is-quadratic: Select All blocks the tab of a long contract

**Found by** a model tester, in Chromium on real processes, after [drafting-D15](drafting-D15.md): 10 s to select 9,000 clauses, and 22 s to justify them.

**Cause.** While `content-visibility` skips any element of the page, such as an entry of the outline, Chromium takes quadratic time for a selection that ends after the last line. Restyling new, skipped lines within the selection is superlinear too. Groups and spell checking are not the cause.

| CPU seconds of the tab's main thread to select, to justify | 1,000 clauses | 3,000 | 9,000 |
|---|---|---|---|
| 0.3.0 | 0.5, 1.3 | 1.8, 5.2 | Not run |
| 0.4.0 | 0.4, 1.3 | 2.2, 5.2 | 14.2, 28.0 |
| The attempt | 0.2, 0.6 | 0.5, 1.7 | 1.7, 6.6 |

Each figure is one run, on an overloaded machine.

**Fix.** In Chromium, nothing in the document or the outline is skipped while the whole text is selected. That did not help Firefox, which took 2 and 10 s for 9,000 clauses. One later run of each:

| The same figures | 1,000 clauses | 3,000 | 9,000 |
|---|---|---|---|
| 0.4.0 | 0.3, 0.9 | 1.4, 2.1 | 7.6, 12.4 |
| The fix | 0.2, 0.6 | 0.6, 1.7 | 1.7, 4.6 |

**Test.** `long-document.test.ts`, "no line or outline entry is skipped". It checks the cause and not the time.
