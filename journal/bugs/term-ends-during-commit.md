# term-ends-during-commit: a coordinator failed to stop, or kept an old value, when its term ended during a commit

**Found by** CI, once: `CoordinatorRestartTest` failed with `Committed proposal cached out of order: 0x200000033 is not the next proposal of 0x200000031`.

**Wrong guess.** A gap in a log, from a snapshot or a copied database. The failing line was the end of the test's `try`, so the exception came from a shutdown, and the files were intact.

**Cause.** At the end of every term, ZooKeeper 3.9.7 applies the rest of its log to the tree, and keeps that tree for the next term. It tells its `CommitProcessor` thread to stop first, but does not join it.

| That thread is | Result |
|---|---|
| Between the tree and the cache of committed proposals | The replay starts one transaction later, and the cache throws. This is what CI saw |
| Before or inside a transaction | It writes over the later transactions that the replay has applied. The member serves the old value, and could lead with it |

Reading the same code showed three more threads that outlive a term. A leader proposes a transaction before it queues it for its own log, so it can apply one that it never logs, and its next term then leaves a gap in the files.
A snapshot thread can write after `stop` has returned. A leader that is shut down just before it starts its server never stops that server.

**Fix.** `ServerThreads.joinWriters` joins the commit, log and snapshot threads before the replay, before an election and in `stop`, which also stops the last leader's server. `MemberDatabase` discards a tree that is ahead of the log, and ZooKeeper reloads it.

**Rejected.** A lock around each transaction leaves one that has not started yet. Clearing the tree during the shutdown would let a leader send an empty one to a follower that is still connected.
Letting the peer's own thread end the term, without closing its socket, would make a follower acknowledge an unfinished synchronization.

**Test.** `TermEndTest` pauses the commit thread at both points, and applies an unlogged transaction. Without the fix, these three tests fail with CI's message, the old value, and a record that the files lack. The snapshot thread has no test.

**Two bugs in the first fix,** which 44 runs of the module's tests missed and a second reader found. Stopping the late server replayed files that were already closed, and threw in 8 of 40 stops just after an election.
A discarded tree made the member report cluster ID 0 until its next quorum, so it could not adopt a replacement's address. `TermEndTest` has a test for each.
