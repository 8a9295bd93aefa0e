# The live heap of a busy sequencer

**Problem.** At the peak on two of three sites, a sequencer with 9,000 edits/s grew from 0.7 to 7.4 GB of live heap in ten minutes, of a limit of 8 GiB. Its active documents took 160 MB. Its reads of stored entries rose from 1,000 to between 70,000 and 120,000 a second.

## Method

`bench peak --scale 0.04 --seed 510112 --duration 200s`, with one hot room of 60 typists, no stored or idle documents, and three sequencers: 2,065 edits/s. `jcmd GC.class_histogram` gave the live heap every 26 s. A temporary patch logged the cause and the length of each replay.
Each figure is from one run, on eight shared cores at load averages of 60 to 130, so none is a time.

## Causes

1. **Conflict windows hold the heap.** It grew by 1.7 kB for each `Edit` of a window, and by 1.9 kB on the real node. The estimate is 1.2 kB and 0.3 kB for each of two to three touches. When typing ended, the heap returned to 52 MB.
2. **The only limit was for each document.** A window is replaced after it has grown by 64 MiB, or about 40,000 entries. Most rooms take many minutes for that, and keep every entry until then.
3. **The budget stopped only idle workers,** after 400 ms instead of 10 s. A busy room is never idle. A quiet one loses its detector and replays at its next check, so reads rise once a node reaches its budget.
4. **Those replays grow with a document's age.** An undeclared insert of several characters beside a dispute [replays to the start of that dispute](bugs/new-owner-ends-mark-at-paste.md), up to 20,000 entries, and at least doubles the window. The benchmark's Java clients declare no sources, and never resolve a mark. In the traced run of option B, that rule caused 752,000 of 843,000 replayed entries.

**Wrong guesses:** a leak; an estimate that is several times too low; and that a window needs only the 10 s that declarations name.

## Options

A and B apply above half of the budget. Their heap limit was 800 MiB. The figures are sums over the three sequencers after about 175 s.

| Build | Live heap, MB | Largest node, MB | Entries read |
|---|---|---|---|
| Before | 445 | 204 | 474,000 |
| A: replace a window once it has doubled | 378 | 151 | 440,000 |
| B: as A, and a replay does not raise the next limit | 335 | 118 | 791,000 |

Neither bounds the heap, because the fourth cause extends the windows again, and both runs were still growing. A is the commit "Shorten conflict windows once they take half of their heap budget", which the next one removes. B adds one assignment to it.

**C: a last resort.** Above three times the budget, a worker whose detector is at least as large as the mean discards it once its state is committed, and loads the checkpoint as a new owner does. Below that, nothing changes. These two runs were simultaneous, with a heap limit of 320 MiB, so that the threshold was 90 MiB.

| Seconds of typing, about | 45 | 70 | 95 | 120 | 150 | 175 | 200 |
|---|---|---|---|---|---|---|---|
| Busiest node before, MB | 81 | 101 | 122 | 146 | 175 | 206 | 135 |
| After | 79 | 101 | 121 | 108 | 121 | 122 | 113 |
| Thousands of entries read before, on all nodes | 17 | 77 | 259 | 469 | 743 | 1,135 | 1,602 |
| After | 19 | 83 | 270 | 547 | 830 | 1,232 | 2,070 |

The drop to 135 MB is probably the hot room's own replacement at 64 MiB. No node exceeded 129 MB with the limit.

**Costs.** It adds reads: 9% until 175 s, and 29% until the end. A reload can also change the wordings that a conflict offers, as an owner change does, since they then come from the checkpoint.
With a discard before every round that allows one, the sequencer's 249 other conflict tests passed, but **simulator seed 409 failed**: one mark was `[1608, 1897)`, where a single detector finds `[1464, 1897)`.
The other seeds of `SeedSearchTest` passed. I did not find the cause. C is the commit "Reload the largest conflict detectors far above their heap budget", which a later one removes. To reproduce the failure, apply it, let `mustDiscardDetector` return true, and run `scripts/simulate.sh --seed 409`.

**Chosen: no change,** because a shorter mark is a wrong answer, and the end of a process is not.

## Open

- **A node's conflict windows have no common limit,** so many busy rooms can exhaust its heap. C bounded it in one run of 205 s, and needs the cause of seed 409 first.
- **That cause may be in the released code.** C uses the load that follows an owner change or an idle worker's end, so those may shorten a mark too. That was not shown.
- **The replays remain,** also with C. A checkpoint that summarized each user's recent cuts might avoid most of them, but changes a stored format and a rule of the detector.

[Segments](detector-segments.md) have since closed all three.
