# wording-of-repair: the current text was offered as the wording of a user who never had it

**Found by** seed 1500004930 of `ScheduleTest`.

Alice and Bob move the same text, and Alice replaces a part of it. The owner deletes the second copy. The conflict then offers the merged text as Bob's wording.

**Cause.** A repair is logged under a user's name. If it created a fragment that nobody wrote, it became a party, and its result counted as that user's screen.

**Fix.** A repair has no wording.

**Test.** `WordingsTest.offersNoWordingFromTheResultOfARepair`.
