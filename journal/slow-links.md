# Slow links: progress instead of deadlines

## Problem

These were reproduced on 0.1.0:

- A paste of 1.2 MB over a 1 Mbit/s uplink, while others made 5 edits/s, was never saved. The owner keeps 4 to 8 s of entries, so each upload arrived as `base_too_old`. In a hot room, 500 kB was enough.
- At 25 kB/s down, one keystroke behind another user's 300 kB paste made the client reconnect every 8 s, forever. A 1 MB document failed to open at 30 s while its bytes were arriving.
- A client with a blocked uplink and a full send buffer stayed for 90 s.

Each earlier fix had added a threshold ([java-client.md](java-client.md)): 4 KiB, 64 KiB, a doubling per gateway, and in the SDK a silence margin that grew to 96 s. None could work, because a client saw neither
how much the gateway had received nor, in a browser, any part of an incomplete message. The two clients also differed in the age rule, the resend timeout and the open timeout, so the simulator did not test what browsers do.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| A late edit | Rebase it through stored history | Keep more entries in memory: any horizon is too short for some link. Rebuild a bridge: history lacks the client's untransformed edits |
| Upload progress | The gateway confirms each part | `bufferedAmount`: kernels and proxies hide megabytes behind it |
| Download progress | Explicit parts with offsets | Cutting the byte stream into small WebSocket messages: nothing can pass between them, and a resume needs offsets anyway |
| Part size | 16 KiB | 2 or 4 KiB: a TLS record of 16 KiB is opaque until it is complete, and the live pages of a hot room would need several writes |
| Resend of a large edit | The gateway keeps the bytes, with their old base | Encoding it again, which repeats the upload after each failover |
| Timeouts | 1, 2 and 4 s without progress | Multiples of the round trip: one acknowledgement behind a 12 s download stretches the next timeouts beyond promise 4 |

The rebase and the kept upload need each other: the kept bytes have an old base, and only a rebase can accept it. A large edit travels alone, so its base always covers its client's last edit.

## Results

`bench slow-links`, one run each, on a shared 32-core machine at a load average of 30 to 60. The last column is the new Java client against 0.1.0 servers, which isolates what needs the servers.

| Case | Transfer's own time, s | Now, s | 0.1.0 servers, s |
|---|---|---|---|
| 1.2 MB paste at 1 Mbit/s | 10.6 | 11.0 | over 120 |
| 500 kB in a hot room | 4.4 | 4.8 | over 120 |
| 60 kB at 6 kB/s | 20.0 | 20.3 | over 120 |
| A key behind 300 kB at 25 kB/s | 12.0 | 12.7 | over 120 |
| Opening 1.1 MB at 25 kB/s | 45.2 | 45.7 | 45.3 |
| Paste, entry and open with a reset every 3 s | 10.6, 10.0, 11.3 | 11.7, 11.6, 12.5 | over 120 |
| A paste into a blocked uplink | | 7.1 | 84.7 |

## What was wrong at first

**A fixed window of 256 KiB** passed the simulator and the relays, which have no TCP acknowledgements. With the SDK in a network namespace behind `tbf` (200 kbit/s up, a 300 kB queue), the
downlink's acknowledgements waited behind 10 s of upload, and the gateway seemed silent. The window now holds one part plus one second at the confirmed rate.

| 600 kB paste, about 25.6 s of transfer | Queue of 15 kB | Queue of 300 kB |
|---|---|---|
| Fixed window | 26.1 s | 39.7 s, one reconnect |
| Window by rate | 26.2 s | 26.0 s |

The price is that a paste of 17 to 48 KiB takes two round trips, and one of 100 kB three.

**The age rule had to stay.** The guess was that rebases would make it unnecessary. `hot-room` with 1,500 typists overloads the owner. Every run was invalid, because the generator lagged by seconds
on the shared machine, so only the counts mean much. Two seeds each:

| Variant | Refused edits | p50, s | Rebases | Sequencers' cores |
|---|---|---|---|---|
| 0.1.0 | 38,000, 22,000 | 4.9, 2.2 | | 1.3, 1.0 |
| Rebases, with the age rule | 22,000, 16,000 | 1.2, 0.7 | 2,400, 1,900 | 2.1, 2.1 |
| Rebases, without it | 34,000, 40,000 | 6.1, 3.8 | 1,300, 1,800 | 1.5, 1.6 |
| Rebases, the age rule, and the pause below | 20,000, 18,000 | 2.9, 4.8 | 108, 105 | 1.2, 1.4 |

**Four concurrent rebases per document still filled a thread** in that overload, for keystrokes that a resend serves as well. Small edits are now resent for 1 s after a fifth was late. Its latencies above are from a
later, busier period, in which the variant without the pause had a p50 of 15.7 and 2.7 s.

## Left open

- The author of a paste downloads it again as the acknowledgement. Omitting the delta would halve the time on a symmetric link, but remove the check that the logged edit equals the client's.
- An upload continues only on the gateway that holds it. Staging parts at the owner, as for creations, would lift that.
