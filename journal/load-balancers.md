# Load balancers that notice a paused gateway

## Problem

A paused gateway's kernel still accepts connections. The shipped nginx configuration used `least_conn` with `max_fails=0`, so once the clients had left that gateway, it had the fewest connections and got
every new one. Half of 40 clients saved nothing for a 90 s pause, against 2.2 s with direct URLs. No fault test ran through a load balancer.

## Options

HAProxy has active checks, and routes by `use-server`. Open-source nginx has neither. Only the chosen option was built.

| Option for nginx | Verdict |
|---|---|
| `max_fails` with a short `proxy_read_timeout` | That timeout also applies to the open WebSocket, whose heartbeats are 4 s apart. The client gives up after 3 s, which nginx does not count as a failure |
| Probe `/readyz` in an `auth_request`, and mark failed gateways with `max_fails` | One short pause of the last healthy gateway would leave none for `fail_timeout`. It also needs a fourth list of gateways |
| Probe before each request, and remember nothing | Chosen. It costs a round trip for each request, and `least_conn` is lost, because the probe selects the gateway |

## Measurements

`conformance/run.sh --load-balancer NAME`, with two gateways, on a shared 32-core machine at a load average of 40 to 60. One run per row. The figures are the longest wait for an acknowledgement.

| Configuration | Paused for 13 s | Killed | Restarted | Starved | p99 from 5 s into the starvation |
|---|---|---|---|---|---|
| The earlier nginx, with 20 typists | 13.9 s, which fails the test | | | | |
| nginx, probes of 250 ms | 2.3 s | 0.0 s | 0.3 s | 0.9 s | 266 ms |
| nginx, probes of 100 ms and then 250 ms | 2.1 s | 0.2 s | 0.3 s | 1.4 s | 52 ms |
| HAProxy | 2.2 s | 0.1 s | 0.1 s | 1.6 s | 40 ms |

## Wrong guesses

- **"A probe's timeout delays only connections."** HTTP edits pay it too, each time that they probe the slow gateway first. Hence the first pass of 100 ms.
- **"Edits are deduplicated, so the load balancer may retry."** The earlier configuration said so, and I copied it. The first HAProxy run failed `a document is created once`: a gateway was killed during a creation
  that took effect, the retry got 409, and both competing creators were told that they had lost. A client that repeats a request knows that a 409 may be its own; behind a hidden retry it cannot. Neither configuration now repeats a request that was sent.
