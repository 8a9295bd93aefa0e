# One ranked list of gateways, and staggered attempts

## Problem

At peak, a third of the gateways and sequencers and one coordinator were cut off together. Shards moved in about 2 s, yet the unluckiest of 124,000 resuming clients waited 27 s. A client tried one gateway at a time, for 3 s or more each,
and every third choice was silent. When the zone returned, p99 reached 379 ms. Five mechanisms each chose a gateway: `ROUTE`, `MOVE`, the comparison, the return timer and a degraded gateway's count of attempts.

## Design

Options without a figure were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| The message | `ROUTE` with an appended `movesNow`. Released clients ignore the field, get the better order too, and still get `MOVE` | A new type, which would have made a gateway build two lists |
| The list | The target and four fallbacks, which alternate zones and cells. The order depends on the target, so a large room stays spread | The whole cell, as before: three attempts can all meet a cell that has failed |
| The winner | The first handshake sends `OPEN`; the others stay until `OPENED` | `OPEN` on all, which triples snapshots. Closing the others at once: a gateway that refuses quickly would beat a slow, healthy one in every round |
| Three silent attempts | Additional attempts get half the timeout | Replacing the oldest, which under overload closes the attempt that is nearest to completing |
| A gateway that is cut off | It refuses once most sequencers and most shards, and the document's owner, have been silent for 1 s | "No sequencer answers", which misses a zone that keeps its own sequencer. "Most shards" alone, which a single large owner's failover satisfies |
| A degraded gateway | `OPEN` says whether it is the client's last resort | Admitting everyone and asking them to move, which puts a released SDK with one URL in a tight loop. The count of attempts therefore stays for released clients |
| Load from slowly served clients | One ping per 1 to 1.5 s. After a comparison without a move, 10 to 15 s in which only a ping of 750 ms opens a connection | An exponential backoff of comparisons, which delays leaving a vanished gateway without bound |

## Results

`bench lost-zone` pauses 3 of 9 gateways, a sequencer and a coordinator for 20 s. Longest pauses:

| Build and clients | Typist | Reader |
|---|---|---|
| Sequential attempts; Java, one run on a shared machine | 8.1 s | 10.7 s |
| The list and staggered attempts; the same | 2.1 s | 4.8 s |

The list and the staggering were not measured apart.

## Browsers

A browser runs one WebSocket handshake per address, so a second attempt can wait behind the silent first. Aborting the first would never let a slow link finish. The SDK opens an HTTP stream beside a queued attempt instead.
The table has the time from a keystroke in the editor until it is stored, with its gateway paused just before: four runs each, on a shared machine at a load average of 30 to 90.

| Gateways, without `--advertise-url` | Chromium, s | Firefox ESR, s |
|---|---|---|
| Three on one address, two of them paused | 0.9 to 1.2 | 0.9 to 1.2, three times over HTTP |
| Two behind nginx | 0.9 to 1.0 | 1.1, in three runs |
| Two behind HAProxy | 0.9 | 0.9 to 1.0 |
| Two behind a TCP balancer without checks, which sends the first attempt to the paused one | 1.2, 10.1, over 12, over 12 | 1.6, and 10.1 three times |
| The same, once an HTTP stream counts as open only after a request has reached it | 1.2 three times, 5.3 | 1.5 to 1.6 three times, 5.1 |

Behind the TCP balancer, the stream opened on a new connection, but its requests left on kept connections to the paused gateway.

## The return

A gateway that was cut off never saw its clients' connections close. When the partition healed, it resubscribed every document and read the missed entries for readers that had left 15 s earlier.
It now closes the sessions of a document that has been cut off for 6 s, since no client waits that long for a heartbeat, and drops an unused document when its subscription is interrupted.

The runs are `peak` at a scale of 0.15 on one quiet machine, with 6 gateways. A packet filter cut off two of them, a sequencer and a coordinator for 20 s. Two runs each; the counts are those of one returning gateway in its first 8 s.

| Build | Sessions at the return | Resubscriptions | Entries read | Worst second's p99 after the return | Longest pause: typist, reader |
|---|---|---|---|---|---|
| Before | 11,455; 10,051 | 4,518; 3,397 | 100,660; 89,349 | 46; 41 ms | 2.8 s, 6.2 s |
| After | 0; 0 | 0; 0 | 0; 0 | 50; 80 ms | 2.8 s, 6.7 s |

The work is gone, but this load did not reproduce the 379 ms, so the runs show no gain in latency. On a saturated machine, one run of the earlier build had 335 ms in the 2 s after the return, against about 120 before and after.
The returning sequencer's catch-up and the handovers to it are the other candidates; neither showed here. The last run also failed promise 5 once outside the fault, in a class that I did not record.

## A wrong clock

One gateway's clock stopped documents with `invalid_token` or `token_expired`. Asking a second gateway from the client would have left released clients and HTTP callers exposed, and a gateway that is behind would still accept expired tokens.
A gateway now follows the median of its clock and the sequencers'. It stores their offsets against its monotonic clock, so a step of its own wall clock is corrected at once. The cost is that a majority of wrong sequencers now misleads every gateway.

## The clients' rules

A client keeps the first five URLs that equal one of its configured URLs apart from a query, which it appends to the stream's URL as a hint for a load balancer. Its ranking is these,
and then its other configured URLs in random order, with hosts that it has not tried first. It tries each once before it repeats one. A single URL may be a load balancer, so it may be repeated at once.

The **preferred gateway** is the first of the last route that the client followed, or else its random first choice. It follows a redirect at once, at most three in a row until its next delayed return, and none while it is away from the gateway of an earlier route.
It returns 30 to 60 s after it had to leave, which refills a restarted gateway, and takes its current gateway's advice after three failed returns. That delay doubles, up to 32 times, each time that the preferred gateway loses a comparison again after such a return.

### Attempts

Attempts are staggered, as in RFC 8305. A return is a single attempt, whose failure changes nothing.

| Event | The client |
|---|---|
| The newest attempt has taken twice as long as the last handshake: 250 ms to 1 s, 500 ms before the first, plus up to a quarter | Starts another, unless three are running |
| A handshake completes | Sends `OPEN` on it, unless another awaits its `OPENED`, and starts no further attempt meanwhile |
| `OPENED` | Closes its other connections |
| It returns to the gateway that holds its upload | Waits 2 s before it starts another attempt |
| It has lost its connection without a pending edit, and tries a gateway of its route | Waits 1.5 s, plus up to a quarter, before it starts a second attempt ([why](reconnect-storm.md#a-lost-site)) |
| An attempt fails | Sends `OPEN` on another that has completed its handshake, or starts one after a random backoff |
| A handshake has taken 3 s, or 1.5 s if it started beside one with the full timeout | Gives it up. Both timeouts double after every three expiries, up to 24 and 12 s, because an overloaded gateway would otherwise complete only handshakes whose clients have left |

A browser runs one WebSocket handshake per address at a time. While one to the same host has been pending for 200 ms, the SDK therefore opens an HTTP stream beside each new attempt.

### Moves

With `movesNow`, resume on another gateway, and close this connection once that one has sent `OPENED`. Entries may then arrive on both; skip those already applied.

| The gateway is | It serves the old connection | It answers `OPEN` with `unavailable` |
|---|---|---|
| Stopping | For 3 s after its last request to move, or for 10 s if other clients have been able to leave | Always |
| Cut off from the document's owner: for 3 s, also before the `OPEN`, or for 1 s if also from most sequencers and most shards. It moves nobody if it reaches a slow owner, or all sequencers and no owner | Without heartbeats, and closes it after 6 s | Always |
| Much slower than the others | Indefinitely | Unless it is the client's last resort |

`gatewayChoice` is 1 while the client has alternatives. It is 2, the last resort, once the client has no connection and has tried every gateway, in at least two attempts. With 0, the default, the third attempt of a `clientId` within about 15 s counts as the last resort.

## Wrong guesses

- **"The winner of a comparison should become the preferred gateway,"** as before. With other cells in the list, the simulator found clients that stayed in a foreign cell for good. A comparison is now only a reason to leave, and the delay of the return grows instead.
- **"After three failed returns, stay where you are."** If the fallback's route had been sent while the dead gateway was still listed, no later route came, and the client never returned to its cell.
- **"Only streams need a quick refusal."** In the conformance test an HTTP edit waited 9.5 s at a gateway that was cut off. Requests now fail by the same rule.
- **"Every lost comparison should double the delay of the return."** Two slow gateways sent a client back and forth within seconds, and one simulator seed of 6,000 found it outside its cell 65 s after the faults. One loss in 30 s now counts.
- **"A proxy's handshake should get 503 from a degraded gateway."** That came before the client could name its last resort, and the shipped balancers repeat no request anyway. They avoid such a gateway by `/readyz`, so the 503 is gone.
- **"A delayed ping needs no further check."** The SDK then pinged, and opened a second connection, for an edit that had been acknowledged meanwhile.
