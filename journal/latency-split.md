# The latency that users get

## Problem

While users of one document waited 485 to 797 ms for a stalling owner, the dashboard showed 10 ms. Both latency histograms started inside a process, and a
stopped process does not start its timer: the edit waits in a socket. Nothing said which document was slow, for whom, or why.

## Design

Only the client sees the whole wait, so it times each keystroke to its acknowledgement. The gateway then divides each edit's time.

| Stage | Measured as |
|---|---|
| Replicas | The owner's time from append to commit, in a field that it appends to its entries |
| Owner | The gateway's time from the submit to the entry, less that |
| Gateway | From the entry to the end of the flush, plus the gateway's own stalls |
| Client link | The client's round trip, less what the gateway saw of it |
| Client wait | The rest of the oldest keystroke's time |

**A node must know that it stalled.** By subtraction alone, a gateway that stops charges the edits in its sockets to the client's link, and those in flight
to the owner. An owner that stops between append and commit charges its replicas, for exactly the slowest edits. `StallMeter` notes the last gap of 75 ms or more in its loop's
turns, and each side takes that out. The cost is one timer of 50 ms per loop. Shorter pauses stay with the neighboring stage.

**Five stages, not four.** After 250 ms without an answer a client holds its next keystrokes back, and after a lost gateway it sends them elsewhere. That edit then travels
quickly, and with four stages all of its wait would be "client link". In `lost-zone` the p99 of the wait was 521 ms, and of the link 6.

**Reports are a message of their own, in the same WebSocket message as the next one.** Fields appended to `SUBMIT` would need no feature level, but
a user's last edit has no next `SUBMIT`, and a `PING` costs quota on older gateways. A report is 9 bytes.

**`admin document` asks the gateways through a sequencer.** Sending slow edits to the owner would add traffic during an overload, and lose them with the
owner, which is the usual suspect. The gateways' monitoring port has no authentication, so it cannot show users or document IDs.

**Reports are untrusted.** A user counts for 50 keystrokes a second, a viewer for none, and nothing but metrics and the log reads them. The critical alert uses the stages that gateways time themselves.

## Cost

In a loop over the gateway's timing code with the Prometheus registry, on a busy machine: 0.8 to 0.9 µs of CPU for an edit of one of its own clients, and 0.1 µs for
another's entry. Neither allocates once compiled.

## Accuracy

One run each on a machine that other work kept overloaded. p99 in ms over each fault, in the hot room; the generators' figure is the worse of the Java client and the SDK.

| Fault | Dashboard, `busy` | Generators, to another screen |
|---|---|---|
| Owner stalls 500 ms of 3 s | 363 | 364 |
| Owner stalls 250 ms of 5 s | 123 | 128 |
| Zone lost | 1,458 | 1,505 |
| Gateway stalls 500 ms of 3 s | 152 | 307 |
| Gateway stalls 250 ms of 5 s | 78 | 132 |

**Acknowledgements alone understate a stalling gateway.** It delays the acknowledgements of its own typists, but also everyone else's keystrokes on the way to its readers: with three gateways,
five ninths of deliveries against a third of acknowledgements. The gateway is evicted after a few stalls, so about 1% of a fault's keystrokes are slow, and there the p99 is very
sensitive to that share. Over the first 10 s of those two faults the dashboard showed 439 and 171 ms, with the gateway as the slow stage.

The benchmark's row at first compared all keystrokes to their acknowledgement, over the whole run. The error was 0.4 and 2% in `stalling-owner`, 1.3% in `lost-zone`, and
19, 22 and 35% in `stalling-gateway`. With Java clients alone the counts agree (619 and 618 keystrokes over 200 ms). With the SDK alone they do not (888 and 1,511). The generators time from the
scheduled keystroke, so a late SDK process is the likely cause, but that was not confirmed on a quiet machine.

## The readers of a stalled gateway

Each gateway now exports a second histogram: how long entries waited in its sockets for its own stall, weighted by its readers. The dashboard multiplies the two cumulative histograms, which gives the
distribution of the longer wait. That needs no count of a document's readers on other gateways, and no normalization.

| Option | Result |
|---|---|
| The author's timing at each reader | Rejected on paper: a field in every entry, and clocks that agree |
| The owner's send time in each message to a gateway | Rejected on paper: it would also see network queues, but adds bytes and a clock offset per link to the hot path |
| What a loop reads in its first turn after a stall arrived evenly during it | **Chosen.** One delivery in 32 draws such a wait; the others cost an addition per message |

One run of `stalling-gateway` at a load average of 100 to 140, p99 in ms:

| Fault | Dashboard | Generators | Dashboard, first 15 s | Generators, first 15 s |
|---|---|---|---|---|
| 500 ms of 3 s | 313 | 324 | 454 | 469 |
| 250 ms of 5 s | 99 | 122 | 193 | 205 |

Over the whole second fault, three stalls make just over 1% of the deliveries slow, so its p99 is very sensitive. The benchmark's row nevertheless uses the whole fault, which is the harder comparison.
[The promise check](promise-check.md#check-of-lost-zones-and-stalls) has later runs.

The row at first took the generators' worst group. In one `lost-zone` run that was 26% off (2,925 against 3,973 ms): its group of nearly idle documents, whose readers need up to 5.5 s to leave a silent gateway, makes a twentieth of
the deliveries of the dashboard's `quiet` class. The row now divides documents as the dashboard does. The dashboard still does not see those readers' wait; timing a resume's entries by their timestamps would add it.

## Wrong guesses

- One histogram for all documents showed 311 ms while the hot room had 404, because most keystrokes are elsewhere. Busy documents now have their own.
- Reports that waited for the next message were lost when a client moved, and those are its slowest. It now sends them as it closes.
- Every stall would delay readers. After a pause of 20 s the dashboard showed 18 s against the real 1.8: the gateway had timed deliveries to readers who were long gone. A stall of 1.5 s now counts as an outage.
