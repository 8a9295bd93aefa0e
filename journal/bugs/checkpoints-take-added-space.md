# checkpoints-take-added-space: a sequencer with a full disk stayed unready although space was added

**Found by** a model tester, also on 0.3.0. With 116 MiB unapplied, six additions of 120 MiB all went to the journal.

**Cause.** A checkpoint rewrites the unapplied entries, and older records are discarded once the store has synced. Each failed sync led to another checkpoint.

**Fix.** Only the sync is repeated.

**Test.** `FullStoreTest`. In the tester's script, the node was ready after the fourth addition, with a store of 386 MiB. Its journal peaked at 303 MiB instead of 729, while it caught up.
