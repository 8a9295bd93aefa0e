# Clients that compare gateways

## Problem

At peak load, a machine with two gateways vanished without closing its connections, and 6 s later another got 150 ms of delay. Keystrokes waited up to 14.7 s, and p99 stayed near 1 s while the delay lasted.
Clients left only a silent gateway, after up to 5.5 s, and could then spend 3 s on the dead machine's other port. Servers cannot see a delay that lies between a gateway and its clients.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Fault |
|---|---|
| Move when edits are slow | A slow owner or a distant client makes everyone move, again and again |
| Move, measure edits there, and stay or return | The same moves, each with a resume and a resend |
| Open a second connection at each slow edit | A failover at peak would start tens of thousands of TLS handshakes |
| Ping the own gateway first; race a second one only if that is slow; move after three lost rounds | Chosen |

A ping passes through the gateway's event loop and the client's link, and not through the owner. Both gateways are pinged at once, so a slow client link delays both. Three rounds mean that a gateway must be
slow for 850 ms, which a garbage collection is not. A client that keeps its gateway remembers that round trip, so a distant one compares once. A gateway whose link to the owner is slow still
answers pings; the servers' own judgement covers that.

After a failure, both clients try the hosts with the fewest failures first. Merely skipping the failed host, with the earlier fixed stride, would have alternated between two dead gateways and never reached a third.

## Results

`bench slow-links`, one run, with the fault on both gateways of the client's machine and an idle document:

| Case | Now | Without pings (0.1.0 servers) |
|---|---|---|
| The machine vanishes; a keystroke is saved after | 0.9 s | 5.2 s |
| The same; an idle reader is current after | 5.3 s | 5.1 s |
| 150 ms of delay each way; a keystroke is fast again after | 0.9 s | over 120 s |

A `hot-room` run of 300 typists had no resume in 25 s, although its cold start had a p99 of 179 ms and a maximum of 499 ms. The peak load was not run.
