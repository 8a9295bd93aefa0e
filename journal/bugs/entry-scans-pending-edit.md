# entry-scans-pending-edit: a copy with 30,000 pending replacements fell behind a busy room

**Found by** a model tester, with [upload-waits-behind-entries](upload-waits-behind-entries.md). While a slow link or an outage kept such an edit pending, the SDK applied about 600 entries/s, and missed promise 3.

**Cause.** Each entry scanned and copied all components of the edit, and each read indexed the copy again. An entry that touched a component transformed them all, and an Enter composed them all.
With 1% newlines among the keys, the rate was only 20 to 70 entries/s on a loaded machine.

**Fix.** `op-index.ts` keeps checkpoints through transformations. `Edit` transforms only the components between the plain retains around the entry, and replaces them in place unless a clone shares the array.
The checks of formats and lines use that window, or a result that is cached for the edit.

**Failed attempt.** Copying the array for each entry kept it immutable, but took 0.7 ms.

**Test.** "without work for each component" in the SDK's `entry-cost.test.ts`, whose first case was expected to fail before. `edit.test.ts` compares series of such transformations with quill-delta.
On a cluster, a copy with that edit applied 4,000 missed entries in 0.4 s. Before, it had applied 3,011 after 60 s.

**Cost.** Small edits are transformed as before. Each entry still shifts one checkpoint per 32 components, and one range per replacement of a pending undo. With 30,000 replacements, formats or undone replacements, the SDK applied 4,400 to 8,600 entries/s.
