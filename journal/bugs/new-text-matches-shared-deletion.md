# new-text-matches-shared-deletion: new text gets a false mark if it overlaps text that two users deleted there

**Found by** a model tester on real processes. It is a cost of [undo-reverts-shared-deletion](undo-reverts-shared-deletion.md).

Alice and Bob both delete `the goods `. One of them pastes `goods and parts ` there, and `goods` is marked.

**Cause.** The undo of one of several steps restores the first or the last words of the shared text, with other text. The owner takes any such insert for that undo.

**Open.** Without that rule, 9 of 90 such undos reverted the other user's deletion unmarked, so it stays. Comparing the rest of the insert with the deleted text was not tried.

**Test.** `SharedDeletionTest.marksNoNewTextThatStartsWithADeletedWord` is expected to fail.
