# short-deletion-marks-equal-word: a word that was deleted under a concurrent format marked any later insert of that word

**Found by** a model tester on real processes, in the fix of [format-lost-with-short-cut](format-lost-with-short-cut.md). A user deleted `shall `, and inserted it in another clause 12 s later, as a phone's keyboard does.

**Cause.** The deletion awaited a paste from every user, forever.

**Fix.** It awaits only an insert of the user who deleted it, for an hour, like [a part of a dismissed conflict](dismissed-part-marks-kept-text.md), whose test covers both.

**Open, and no fix exists.** The tester's own case is still marked: its log equals that of a cut and a paste, which loses the format. "does not mark a deleted struck word that its user writes anew" in the SDK's `lost-formats.test.ts` is expected to fail.
