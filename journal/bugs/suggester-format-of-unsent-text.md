# A suggester who formatted their own offline text and closed the tab lost all of it

A model tester found it in release 0.5.0 (sdk-11). The editor showed "Saved", and the text was neither stored nor displayed.

**Cause.** The SDK composed the suggested format into the unsent insert, and the owner refuses an insert with a format's mark. The recovery then [never ended](suggester-recovery-never-ends.md).

**Fix.** `canComposeSuggestions` keeps such edits apart, and also a cell's insert and a deletion, which a random search found. A stored edit that is already composed is [resubmitted](../sdk-resubmission.md).

**Test.** "composes a suggester's offline edits only into edits that the rules permit" in `web/client/test/unit/suggestions.test.ts`, and the records of 0.5.0 in `resubmission.test.ts`.

**Cost.** Each such format takes one of the 1,000 pending edits.
