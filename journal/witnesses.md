# Witnesses against a machine's rollback

## Problem

A sequencer proved its disk current by a marker in `/dev/shm`. A snapshot with memory restores both. Save A, stop B, commit on A and C, kill both, restore A, start A and B: the edit was lost and
its `seq` reused. Only C, which is dead, had seen anything newer.

## Options

| Option | Why not |
|---|---|
| Never trust the marker | A crash with one replica down would stop the shard until that one returns. Later adopted as well: see [storage-4](bugs/storage-4.md) |
| Wait for the coordinators before a commit without one replica | It puts them on the edit path. Later adopted as well |
| Publish every position periodically, and watch the table | Writes in a healthy cluster, each read by every node, and a window of a whole period |
| Reports on replication frames, published only when needed, and read on each new link (chosen) | See docs/limits.md |

A healthy cluster publishes nothing. With a replica down, an owner publishes at once, and under load 10 times a second. A resumed process cannot know that it was resumed, but its connections are dead, so
the check belongs in the link's handshake. The handshake waits for one read of the coordinators, or its timeout: editing must continue without them.

## What I had wrong

- **A counter does not expose a resumed process.** It keeps writing, idle probes included, and passes the witnessed value. A count of reports per witness fails too, because it sends
  reports into dead links. Each report now carries the sender's clock, and the sender remembers the last 4,096.
- **Stopping it from counting is not enough.** A resumed owner appends before it can notice, at positions of its own epoch that hold other, committed entries. Logs are matched by position, so its log
  would have been accepted as equal, or adopted as the highest. An owner that is found old now drops its unapplied entries.
- **It cannot be demoted in place,** since it has also forgotten promises and may have run under a later incarnation. It exits, and registration does the rest.

## Simulating a resumed process

Pausing a process and letting a new one play the lost history tests only the comparison of incarnations. `HeapSnapshot` instead saves every field that the process can reach and writes them back in place,
with its timers. Its links then reset or stay silent.

Each rule was removed in turn. With all in place, 1,000 rollback schedules passed (507 restarted, 493 resumed).

| Rule removed | Failures of the 14 `RollbackTest` cases | Failing rollback schedules |
|---|---|---|
| Publication to the coordinators | 9 | 102 of 151 |
| The comparison at the start | 4 | 80 of 200 |
| The comparison of a running process | 5 | 84 of 200 |
| Reporting a commit that a silent replica lacks | 2 | 19 of 200 |
| The clock in a report | 1 | 1 of 200 |
| Dropping an old owner's entries | 3 | 0 of 200 |
| The handshake's wait for the coordinators | 0 | 0 of 200 |

The last rule survived, because the read after a lost link was faster than any new link. `newLinkWaitsForSlowCoordinators` now fails without it.
