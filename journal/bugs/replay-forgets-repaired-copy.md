# A late deletion in a repaired copy was lost without a mark

**Found by** the SDK's `returning-text.test.ts`, once [a pause of a second ended a segment](../detector-segments.md). Two users restore a phrase, the owner deletes the second copy, and its author's deletion of a word in that copy arrives later. By the code, 0.5.0 has the same loss after any reload.

**Cause.** Only a check recorded which copy stands in for the repaired one. Neither a checkpoint nor a replay had it.

**Fix.** The repair entry declares the kept copy, so a replay records the stand-in too.

**Test.** "marks a word that two users restore, if one deletes it before the repair arrives".
