# Presence as a list, and fewer heartbeats

## Problem

In 0.2.0 the servers only relayed presence. Every client repeated its selection every 20 s and answered every newcomer, to everyone. Counting one SDK's messages in an idle room of 100 gave 1.9 a second,
and 5.3 with a join every 2 s. In a room of 300 they delayed a slow reader's edits by 16 s. The benchmark showed none of it, because its clients sent no presence.

A heartbeat also followed every edit by 500 ms, unless another edit came first. At 0.5 keys/s that is 0.94 writes per keystroke and reader, so it nearly doubled the writes of slow documents.

## Who moves the selections

A stored selection refers to an old version, and a newcomer has no entries before its snapshot. The keepalives had hidden that. Only the last option was built.

| Option | Cost |
|---|---|
| Ask every client again when someone joins | That is the introduction |
| Each gateway mirrors the list and transforms it | Every event loop decodes every entry, and the owner's copy is stale for a gateway that subscribes later |
| The owner asks the other gateways for their lists | The same decoding, and a second round trip per join |
| **The owner transforms; a gateway holds only its own connections' last reports** | One more decode per entry on the owner. After an owner change, the clients of edited documents report once more |

The owner keeps 2 to 4 s of entries as pairs of an index and a change of length, and moves a selection only when it is read or those are discarded. A typist's selection starts from its last entry, so it costs almost nothing.

## Flicker and ghosts

| Case | Mechanism |
|---|---|
| A client moves, and the old gateway's departure arrives first | Removal waits 1.5 s, and only the source of the last report can start it |
| A replaced connection reports late, and then closes | The owner sets `needsReport` before it removes a participant whose source has changed |
| A gateway dies, even a document's only one | Its participants stay for 10 s, and keep the topic open |
| The owner dies together with a gateway, so nobody reports the departures | A new owner's list counts as complete after 10 s. Every reader then gets it once, and drops whom it omits |
| An edit away from the selection, such as an undo, moves the cursor that others infer | The keepalive used to repair that within 20 s. The client now compares, and reports after the acknowledgement |

At the peak about 3,000 connections share one document, with five joins and five departures a second. Sent at once, that is 30,000 writes/s, and 1 ms of interval per participant makes it 1,000.
The bytes would still be quadratic, so only 1,000 are listed. The cost is that a typist who joins such a room has no visible cursor.

## Heartbeats

Removing the short heartbeat altogether would leave a closing call's viewers on a vanished gateway for 5.5 s instead of 2 s, and save nothing there, because such a document never pauses. So the interval is
now whatever the last `HEARTBEAT` said, and a gateway says 500 ms after 50 flushes without a pause. Readers of slower documents take 5.5 s, as idle ones always did. Typists compare gateways after 200 ms.
A slow document's checksum comes 4 s after its last edit instead of 0.5 s. That delays the detection of a divergence, not convergence.

Resends needed no change: a client resends at most 8 edits, after 1 and 2 s, timed from its own keystroke, and the overload `RESEND` has jitter. [Pings](gateway-selection.md) were already bounded.

## Results

One run each, on a shared machine with a load of 45 to 145 on 32 cores. The counts are reliable, and CPU and times are not. The SDK's "before" is 0.2.0, and the Java client's is the parent commit.

| Real SDK | Before | After |
|---|---|---|
| Messages/s to one client, idle room of 100 | 1.9, from above | 0.25, all heartbeats |
| The same with a join every 2 s | 5.3, from above | 0.75 |
| Room of 300, a join every 2 s, 2 edits/s, a reader at 2 kB/s: bytes/s for it | 3,345 | 76 |
| Its median and longest delay of an edit | 6.2 s; 12.5 s after 30 s, and growing | 0.13 s; 0.39 s |

| Java clients, messages/s in total | Presence down | Presence up | Heartbeats | Pings | Server cores |
|---|---|---|---|---|---|
| Idle room of 100 | 14 → 2 | 5 → 0 | 25 → 25 | 0 → 2 | 0.27 → 0.30 |
| With joins and departures, one of each per 2 s on average | 58 → 46 | 7 → 0 | 25 → 24 | 0 → 4 | 0.33 → 0.32 |
| 300 typists at 0.5 keys/s, 2 slow readers, 26,000 edit messages | 0 → 20 | 2 → 4 | 0 → 0 | 0 → 0 | 1.04 → 1.02 |
| 1,000 documents, each with a typist at 0.5 keys/s and two readers, 1,460 edit messages | 295 → 0 | 151 → 8 | 771 → 663 | 0 → 100 | 1.31 → 1.30 |
| `peak --scale 0.05` with 20,000 stored documents, 35,300 → 33,100 edit messages | 11,152 → 1,640 | 1,643 → 140 | 5,057 → 4,934 | 0 → 754 | 2.46 → 2.41 |

The last two pairs ran side by side. In the peak's, gateways went from 1.35 to 1.21 cores and sequencers from 0.99 to 1.09, which was not profiled. The hot room's p99 was 30 ms in both.
Two earlier runs of the new code, on a saturated machine, sent about 7,000 more `OPEN` or other messages than these. The likely cause is a gateway that asked its clients to move; it did not recur.

The Java clients gain less, because they opened together and their introductions had no jitter, so their reports shared writes. Presence inside an edit's write counts as an edit. A ping every 25 s replaces each keepalive upstream.

`slow-links` passes. `lost-zone` passed three runs of three on a quiet machine, with longest pauses of 1.8 to 2.1 s for a typist and 5.4 to 5.6 s for a reader.

Released and new SDKs saw each other's selections on the right characters for two minutes, through a killed sequencer and a killed gateway, and nobody was dropped.

## Wrong guesses

- Dropping the short heartbeat would nearly halve the writes of slow documents. It saved 5% of them. The benchmark's slow typists type in bursts, so few edits are followed by a pause, and the heartbeat every 4 s
  fills the long pauses either way. That one is now the floor: 0.25 writes/s per connection, and 75% of what the peak sends besides edits.
- A request for the list marked its subscription as used, which ended the [deferral](handover-at-peak.md) of idle documents after a failover. Only reports do now.
- The simulator's upload across resets failed after this change, which seemed to be the longer silence. It was the seed: with other seeds the earlier code took up to 9 resets instead of 4. The handshake with the gateway
  that held the upload waited behind the last window, and a staggered attempt to another one won. That attempt now has a lead of 2 s, and 12 seeds take at most 4.
