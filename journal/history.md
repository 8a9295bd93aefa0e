# History, freezing and deletion

The requirement: any past version, a redline with authors and a restore, each in under 1 s on a million edits, without slowing
editing; a freeze at exactly the reviewed version; and a deletion that reaches every disk. Alternatives marked "not built" were
rejected on paper and have no numbers. All timings are from a shared 32-core machine at a load average of 90 to 135.

## Redlines: compose shapes, not text

- A text diff of the two versions cannot name authors. Not built.
- Replaying edits into a tree of attributed pieces needs a second rope. Not built.
- **Chosen:** reduce each edit to spans of (kind, length, author), compose those pairwise as a merge sort does, and take the text from
  the two versions afterwards. That is one `compose` function. The same result gives the restoring edit, which therefore touches only
  what changed.

| A million edits, median and maximum of nine runs | Recorded typing | Every keystroke at a random position |
|---|---|---|
| Redline of all edits, first run of the benchmark | 249, 553 ms | 928, 1,325 ms |
| The same, second run | 239, 686 ms | 930, 1,371 ms |
| Computing a restore, second run | 151, 243 ms | 615, 1,018 ms |

Consecutive keystrokes merge into one span at the lowest levels. Random ones never merge, so all 20 levels carry a million spans. I put
the first slow result down to the machine's load, but the thread's own CPU time was 889 ms, so waiting for a core was not the cause.

On a real cluster, 300 simulated typists made 824,000 edits and 2.4 million characters. A redline from version 1 took 0.8 to 1.6 s
through HTTP, but one from version 500,000 took 1.5 to 2.1 s, although it covers fewer edits. Reading one past version of that document takes
0.6 s. The likely cause, not profiled: the distance between retained snapshots grows with the document's size, so that read replays
hundreds of thousands of keystrokes into a rope. **The 1 s target is met for recorded typing and missed for these two cases.** Next to try:
retain snapshots by entry count too, and build a past version from a composed change list instead of edit by edit.

The benchmark's `room` workload (2.6 million characters) later confirmed that guess: replay took 38% of the samples in comparisons, and composition 49%. At a load average of 20 to 40,
one run each:

| Change, by itself | Redline of various ranges in `room`: median, maximum | Redline of all scattered edits |
|---|---|---|
| None | 829, 1,278 ms (with the profiler on) | 728, 1,023 ms |
| An inner loop in `compose` that copies spans within a plain retain. Dropped | 813, 1,274 ms | 837, 1,005 ms |
| The later version continues from the earlier one unless a snapshot is nearer. Kept | 802, 956 ms | 789, 1,015 ms |

The inner loop gained nothing, presumably because two random lists interleave almost span by span. The scattered case stays at the target, with no margin.

## Concurrent restores

Two restores from one version both inserted the restored passages. Requiring `baseSeq` to be the latest version would refuse every restore while somebody types, and a
shared edit ID would cover only identical requests (neither was built). The owner instead refuses a restore if another one follows its `baseSeq`. That needs no stored state: the
sequencer remembers its own latest restore, and an edit that precedes its entries is rebased through stored history, which is searched then.

## Time: scan, no index

Entry times need not ascend, so a binary search over history chunks is wrong. An index of the running maximum would add a write to
the apply path of every document, for a rare query (not built). The scan takes 64 to 175 ms per million entries, and also yields the runs of
edits for the list. Its cost is linear, so at ten million edits it will need that index.

"The last entry stamped at or before T" can return a version that contains edits stamped after T, so the rule is the version before the first
entry stamped after T. A stamp far in the future is [disregarded](bugs/future-stamp-hides-versions.md), or it would hide all later versions.

## Freeze and deletion are records without a number

A numbered freeze entry would change the `seq` that the signer reviewed. The owner compares against the last *assigned* number: comparing against the
committed one lets a freeze slip in behind an uncommitted edit. An edit that is being prepared on a background thread must be checked again when it
returns. Removing either check makes `FreezeTest` fail; likewise `DeletionTest` for the checks on appending after a deletion and on reads in progress.

The hash is computed by the gateway on request and not stored: frozen content never changes. Its input is RFC 8785 JSON and not our binary
encoding, so that a third party can verify it with a standard library. Freezing needs the admin role because nothing undoes it.

## Costs and limits in 0.5.0

The owner's work on a million edits, in milliseconds, as the median and the maximum of nine runs including the first:

| Operation | Recorded typing, 419,000 characters | 300 users, each keystroke at a random position, 333,000 characters | 300 users who type and paste, 2,600,000 characters |
|---|---|---|---|
| Version by number | 3, 10 | 21, 78 | 218, 383 |
| Version by time | 43, 62 | 156, 276 | 314, 492 |
| List of versions | 80, 115 | 200, 266 | 132, 150 |
| Restore: computing the edit | 236, 281 | 628, 864 | 635, 1,112 |
| Redline, various ranges | 823, 1,805 | 5,364, 9,832 | 2,500, 3,194 |
| Redline of all edits | 1,450, 3,198 | 9,786, 12,528 | 3,245, 5,114 |

A redline of a real contract, in the same terms:

| Changes | Y Combinator SAFE, 19,000 characters | Common Paper cloud agreement, 38,000 | ILPA partnership agreement, 236,000 |
|---|---|---|---|
| A word retyped per 500 characters | 7, 72 | 12, 102 | 31, 169 |
| A copy pasted over all text, with every 20th word changed | 9, 19 | 12, 27 | 64, 100 |
| The same, with all words shuffled | 8, 25 | 22, 34 | 145, 299 |

These are from JDK 17 on a 32-core AMD EPYC that other work kept at a load average of 18 to 80. They exclude the conversion to JSON, and the gateway's read of
version `from` for a redline with formatted passages. The recorded typing is Martin Kleppmann's trace of writing a paper (CC BY 4.0), repeated four times.

```sh
mvn -q -pl sequencer -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -cp "sequencer/target/test-classes:sequencer/target/classes:$(cat sequencer/target/classpath)" \
  dev.lattice.history.HistoryBenchmark "$(mktemp -d)" scattered    # or room, a gzipped trace, or a contract as FILE.txt
```

| Limit | Beyond it |
|---|---|
| 10 million comparisons for one replaced passage, which is about 3,000 differing words, and 40 million for a redline or a restore. A long passage is first divided at its equal lines and unique words | The passage is one deletion and one insertion |
| Declared sources take a quarter of the redline's memory | The user who brought the text back is credited |
| Without a declaration, an undo or a paste brings back one of the document's last 50,000 deletions, of 16 million characters and half of the redline's memory in all, by the same user. If the character before it has changed, an undo brings back one of that user's last 8 deletions, of two or more characters and within 65,536 changes | The user who brought the text back is credited |
| Tracing the authors of a restored version that precedes `from` may take the redline's memory and three quarters of its computation | The restore is credited like any other edit |
| 56 MiB in binary form | `document_too_large` |
| About 10 s of computation, or 7.5% of the sequencer's heap, for a redline or a restore. Each separate change counts as several hundred bytes | `document_too_large`; choose closer versions |

## Getting deleted text off the disk

A range deletion leaves the text in RocksDB's files, and the batches that are retained for catch-up hold a second copy. Dropping those batches at once
would force a full shard copy on any replica that lags, and break a copy in progress (not built). Instead the log writes a pending purge atomically with
every range deletion, waits until the batches through that index have expired, and compacts both ranges. Discarding a shard writes one too, which covers
an old disk that is replaced by a copy and so never sees the deletion record.

Checked once on a real cluster with a document of 12 million random characters. One replica was killed before the deletion and restarted after it.
The text left the journals within 25 s. The stores were compacted 10 min 22 s after the deletion, and 10 min 46 s on the restarted node. I had meant to
prove it with `grep`, but the marker vanished from the files minutes early, presumably into a zstd-compressed level. Reading the table files through RocksDB afterwards
showed no value with the marker and no deletion left that could hide one.
