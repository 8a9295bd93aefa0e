# When a gateway sends clients away

## Problem

The three-site peak collapsed on real machines with noisy hosts: p99 was 23 s, and 256,000 connections were lost. Gateways made 8,800 moves a second, 8,500 redirects and 5,100 refusals, and TLS handshakes took a third of their CPU.

Two first readings were wrong. The redirects did not double the handshakes: there were only 9,900 resumes a second, because a client that has had to leave follows no redirect until its return. Nor did evictions make most moves:
four gateways whose logs I read had never been evicted, and had made 9,900 to 14,500 moves each.

The only other source of moves is a subscription that is not live for 3 s. The gateway took that as a sign of being cut off: it moved all clients of the document, idle ones too, and stopped their heartbeats.
But the sequencers were slow and changed owners 13 times a second. The next gateway subscribed at the same owner, refused the client after 3 s, and so on. Each round added subscriptions at the owner and handshakes at the gateways.

## Changes

| Change | Why |
|---|---|
| An outage moves clients only if another gateway might do better: the owner's link is silent or full, or there is no owner and some sequencer is silent | Removes the feedback. With a lost site some sequencer is always silent, so a failover of over 3 s still moves that shard's clients |
| A degraded gateway moves idle clients only from its second minute on, apart from 20 | A first probation lasts 5 s. Every idle client that it moved cost two handshakes, with its return |
| A gateway over its CPU budget withholds the redirect of an idle document's client until the next edit, and then sends 50 a second | Most opens at the peak never see an edit, and each took two connections |

These have unit tests and the simulator's schedules. The collapse itself needs many machines.

## Rejected by reasoning

- **Never redirecting the client of an idle document.** When everyone starts typing at once, 57,000 clients would move in the worst seconds. A gateway with spare capacity therefore still redirects at once.
- **Clients that remember or compute routes.** A browser opens one document per page, so only the load generator would gain.
- **A key of 0 for a withheld redirect.** Such a client would stay wherever a restart sent it, and the last gateway of a rolling restart would hold [2.7 times the mean](rolling-restart.md).
