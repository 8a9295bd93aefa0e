# level-4-builds-differ: two builds at feature level 4 had to work together

**Found by** a model's audit of the changes since `c90fd4fc`, which had been released at level 4.

| Change | Beside that build, and after a return to it |
|---|---|
| `ChangeIndex` | It neither reads nor deletes those keys. A gap restarted the coverage, but kept the epoch ends of a log that a copy had replaced, so a repair could accept dropped entries. **Fixed:** a gap deletes the index (`ChangeIndexTest.forgetsEpochsOfLogThatEarlierReleaseHasReplaced`) |
| Copies of the revocations and the level | It ignores both. A stale copy only adds revocations, which nothing withdraws |
| `admin revoke` | It exited with 1 while every sequencer ran that build, which lacks the request. **Fixed:** it asks for a copy only once a sequencer is upgraded |
| Page sizes in `ReadEntries` and `ReadChunk` | Trailing fields, which it ignores |
| Repairs from nodes that are no members | Its empty replica answers at position 0, from which no changed document is taken |
| Backups | The format is unchanged |

**Checked** once on real processes, with 24 typists: an upgrade and a return node by node, an empty sequencer of each build copying from the other, and each build restoring the other's backup. All 9,453 acknowledged edits were stored, both builds' `verify` passed, and revoked tokens stayed refused.
