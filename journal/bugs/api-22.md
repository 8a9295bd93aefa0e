# api-22: a wording that two users chose appeared twice

A model tester found it in release 0.3.0. If the later choice came over HTTP or from a closed tab, the text was `300300`, and marked. A restore that an undo of the same deletion overtook doubled its text too.

**Cause.** Only a live SDK copy removed its second copy. To the owner, a choice is an ordinary edit.

**Fix.** The conflict check recognizes that both sides replaced a conflict's passage by one text, or that a restore repeats the other side's insert (`ChoiceRepair`). It logs the deletion of the later copy as a further entry. The check stays pending until that commits, so a freeze waits for it and a new owner repeats it. "Chosen twice appears once" and "the same text at one index is a conflict" therefore both hold.

**Rejected.** Dropping the insert during the transformation: clients, the verification of originals and the comparison of resent edits rely on one that keeps every insert.

**Tests.** `ConcurrentChoiceTest`, and "a choice that is recovered from a closed tab" in the SDK's cluster test `conflicts.test.ts`.

**Cost.** The doubled text is a version of its own, and is visible until the check has run.
