# a suggester's threads held the owner's content threads for minutes

**Found by** a model tester (access-10), and a model's design review, which also named the unbounded replay and the unmetered move check.

**Cause.** Each empty range searched the whole insert for its quote, in a task of no user and without a bound.

**Fix.** One pass finds all quotes, and replays run in bounded turns of a user. See [comment-turns](../comment-turns.md).

**Test.** `AnchorTrackerTest`, `QuoteIndexTest`, `CommentLoadTest`.
