# a thread vanished for the user who shared it, and a reply did not reach the other side

**Found by** a model tester (check-leaks-8, and a lead), as a regression of the fix of JS2. It was not released.

**Cause.** `historyFrom` hid a thread by its text alone, whoever had written it, and whenever.

**Fix.** A thread is visible to the users who commented in it or shared it, and to everybody if it was started, shared or replied to in version `historyFrom` or later. See [thread-activity](../thread-activity.md).

**Test.** `CommentTest.threadOnHiddenTextIsVisibleOnceItIsSharedOrRepliedTo` and `userKeepsTheThreadsThatTheyWroteRepliedToOrShared` in the sequencer, `ThreadVisibilityTest`.
