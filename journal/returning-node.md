# The pace of a node's return

## Problem

A site's return had seconds with a p99 of [223 ms on one machine](delegates.md#the-return) and [2 s at the peak](three-site-peak.md#the-lost-site), and a rolling restart's handovers [300 to 400 ms](handover-at-peak.md#on-four-shared-cores). The target is 200 ms in every second.

## Changes

Each was found by reading, and its gain is shown by a simulated test alone.

| Cause | Change | Before | After |
|---|---|---|---|
| Eight shards a second moved back, whatever their load | A round's handovers for counts stay within 1% of all edits, or are one | 8 a second, 3% of the edits | 2, so 85 shards take 43 s |
| A node got shards while it was still copying most others | Not while over a tenth of its replicas lag | Shards after 10 s | None until then |
| Owners postpone handovers to a peer that has flapped, while placement planned more | None for a node with a whole round pending | 85 in one second | 8 |
| A current shard closed its delegation, and then waited for a node that was busy with the others | It stays open while the owner orders that node to catch up, for up to 2 minutes after its return | Over 15 ms with a slow disk | Under 15 |

The last keeps [the one new stop](delegates.md#the-one-new-stop) possible for that much longer.

Two attempts were dropped. Letting the owner wait for the node's catch-up before a planned handover would have caused the third row. Letting a stopping owner avoid such a node failed its test, and `/readyz` already keeps a rolling restart from that state.
Catch-up is still not paced, since no run showed it as a cause.

## On real processes: the target is missed

In [the runs of `lost-site`](relayed-positions.md#on-real-processes), the worst second after the return had a p99 of 182, 184 and 211 ms before, and **229, 218 and 214 ms** after. At that load most shards are idle, and all 84 returned in both builds.
I cannot exclude that the later build is worse there. The slow seconds were the first, in which all links open, or those of the first handovers, and all classes rose alike.

One further run sampled the five cores each second. Its first second had 358 ms, with 0.7 cores idle against 2.2 before, and 0.3 withheld by the host. Its other slow second, 204 ms, had a gateway's concurrent collection and the same shortage.
That points to the shared cores rather than to a step of the log, and only separate machines can tell.

`bench rolling-restart --scale 0.5` of the three sequencers, on five cores and before these changes, did not repeat the 300 to 400 ms: the longest pause was 106 ms, and no 2 s had a p99 over 69 ms (one run).
