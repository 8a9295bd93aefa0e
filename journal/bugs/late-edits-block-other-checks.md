# One user's late edits delayed other documents' conflict lists and freezes

**Found by** a tester model on 0.5.0 (limits-8). Two late keystrokes behind 400 large replacements delayed another document's list and freeze by 15 s.

**Cause.** A replay was charged by its number of entries, so one of under 512 large entries ran on the shared threads. Its margin of 128 entries also applied to an edit that was two versions behind.

**Fix.** A shared task stops after 0.3 s of counted work, and continues within its user's share. The margin ends at the oldest version that its entries name.

**Tests.** `SegmentTest.stopsAtTheWorkLimitOfACallAndNamesTheAuthorOfTheLateEdit` and `replaysNoEntryBeforeTheVersionOfAnEditThatIsTwoBehind`. The tester's script passed with 1.6 s, on overloaded cores.
