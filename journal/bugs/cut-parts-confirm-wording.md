# cut-parts-confirm-wording: cut parts confirmed guesses at a hidden wording

**Found by** a model tester on real processes, in the fix of [cut-part-pasted-unmarked](cut-part-pasted-unmarked.md). A guest attached guesses to a conflict as its parts, resolved it, and pasted them. Exactly the substrings of the hidden wording had no mark.

**Cause.** A resolution removed every part that any wording contained. Its author had judged that this reveals only text of the merge, but a joined mark brings parts of its own.

**Fix.** It removes only the resolving user's own parts, and compares only the wordings that this user may read.

**Test.** `PastedPartTest.marksAPartForAUserWhoMayNotReadTheWordingsWhateverTheyAre`, which fails without the fix.
