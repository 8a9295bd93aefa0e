# Feed cursors stored bases without end, in one shard each

A model's design review of 0.5.0 found that no base was ever removed, and a model tester that a viewer could add any number with forged cursors. Another found that the feed stopped while the shard of its base had no owner (record-2-2).

**Cause.** A base was stored once, under its digest.

**Fix.** From feature level 6, each user has a fixed number of slots, with copies in eight shards. See [cursor slots](../cursor-slots.md).

**Tests.** `FeedCursorTest`, `CatalogTest`.
