# Cursor slots

## Problem

From about 400 shards, a feed cursor names a stored base. Bases were never removed, a viewer could store any number, and each depended on one shard. A cursor must miss no change at any age.

## Options

| Option | Result |
|---|---|
| Sign cursors | A replayed cursor still stores a new base each time, cursors of 0.5.0 have no signature, and a replaced key would end a cursor |
| Remove bases by age | Needs a new log record and an index, and bounds nothing within that age |
| A slot by digest | No state, but two busy consumers of one user replace each other's current base at random, and each restart makes the other's more likely |
| **A ring of slots per consumer** | A consumer replaces only its own oldest base. Two that draw the same ring separate after one restart |

A user has 512 rings of 8 slots. The cursor has the digest of its base, so a replaced base is noticed. Such a cursor starts again, which repeats changes and misses none. It first asks the owners whether any shard has had a forced recovery, and then expires, because the lost base might have shown that. A base keeps at most 256 unfinished passes, which bounds the size of a forged one.

Each slot has copies in eight shards, and a save needs one. That is eight writes of a few kilobytes for each 500 or more changed shards. With half of all shards unserved, one cursor in 256 has no readable copy, and gets 503 until one returns. Starting again would not help it, since an unserved shard may be about to have a forced recovery.

An earlier gateway would read a replaced base and miss changes, so slots need feature level 6. Bases from before stay readable, and are not removed.
