# lists of comments delayed another user's comment by 18 to 29 s

**Found by** a model tester (limits-9).

**Cause.** A document had one queue for all users, and each task decoded every thread.

**Fix.** Users take turns, changes alternate with reads, and the worker keeps the decoded threads. See [comment-turns](../comment-turns.md).

**Test.** `CommentLoadTest`.
