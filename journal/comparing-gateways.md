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

## The clients' rules

From feature level 2, a client whose oldest edit has waited 200 ms finds out whether its gateway is the cause. It stops as soon as an upload or a download is incomplete.

1. It pings its gateway. The ping timeout is at first 100 ms plus the connection's round trip, of which 150 ms count. A `PONG` within it, or within four times its `queueingMillis` more, ends the comparison, because the servers judge loaded gateways themselves.
   Step 2 follows a later `PONG`, or none in 600 ms more than the first timeout, plus the previous one's allowance, 3 s at most. If the client notices a timeout late, because it is busy itself, it should wait as long again.
2. It connects to a second gateway, without sending `OPEN`. If an attempt fails and its own gateway has answered meanwhile, the comparison ends.
3. It pings both at once, in rounds that start at least 250 ms apart. Its gateway loses a round by taking longer than 1.5 times the other's round trip plus 50 ms.
4. After three lost rounds, or one if its gateway has not answered at all, it moves to the second gateway. Any other round ends the comparison, and sets the ping timeout to
   twice that round trip. A faster answer in step 1 lowers it again, to its first value at least.

Two random delays bound the load that slowly served clients add. Step 1 starts 1 to 1.5 s after the previous comparison at the earliest. For 10 to 15 s after a comparison that reached step 2, only a missing `PONG` leads there. That time doubles with each such comparison, three times at most.

## Distant clients under overload

A quarter of the peak on three sites collapsed: once edits took over 200 ms, TLS handshakes took two cores. With clients at 80 ms, the ping timeout of 100 ms left a margin of 20, so nearly every typist opened a second connection at once, and again every second while pings took 750 ms.

- The timeout is now 100 ms above the connection's own round trip.
- The client waits for a late `PONG` instead of connecting at the timeout. That `PONG` carries the gateway's queueing delay, and a delay that load explains is left to the servers, which compare all gateways without a handshake.
- A silent gateway is compared after 700 ms instead of 100, and loses in one round instead of three, so a vanished one is still left within a second. Three rounds took 1.5 s, which failed that test.
- The cooldown doubles.

Connections that 18 typists at 80 ms opened in 40 s of `SiteTest`, while every packet took up to this much longer (one seed):

| Delay | Before | With the median queueing delay | With the higher of that and the latest round |
|---|---|---|---|
| 30 ms | 18 | 0 | 0 |
| 100 ms | 33 | 4 | 0 |
| 300 ms | 77 | 23 | 13 |

The last column also has the one-round rule. Clients of release 0.4.0 behave as before.

Other seeds opened 2 connections at 100 ms, in 2 of 12 runs. The test added the 80 ms after its clients had connected and measured a round trip of 1 ms, so their timeout was 101 ms instead of 180.
With the distance in place from the start, 27 of 30 seeds open none and 3 open one. Such a comparison falls in the overload's first half second, before the gateway's probes have measured it.
