# HTTP streams where WebSockets fail

## Problem

Behind a proxy that strips `Upgrade`, the SDK failed with "closed with code 1006" after 30 s. Separately, Firefox delays a WebSocket by up to 60 s after earlier ones have failed, so saving resumed 42 s after a 100 s outage had ended.

## Design

The rejected options were weighed on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Framing of the response | WebSocket frames. The gateway keeps one output class, one shared frame for all readers and the same bounds | Server-sent events: base64 adds a third, and a second encoding of every fan-out. Long polling passes proxies that buffer responses, but needs a buffer and acknowledgements between polls |
| Reaching the stream's gateway | The route hint of cells, and a repetition after 421 for load balancers that ignore it | Forwarding between gateways, which have no links to each other. Cookies, which pages of other origins lose |
| Order of requests | One at a time, numbered. A key typed meanwhile waits for up to one round trip | Concurrent requests, which need a reordering buffer. A streaming request body, which browsers send only over HTTP/2 |
| When to fall back | After a failed WebSocket, or beside one that is 1.5 s late; then try a WebSocket every 30 to 60 s | Only after failures, which misses Firefox and silent proxies. Remembering the result, which a single fault would make permanent |

## Measurements

On a shared 32-core machine at a load average of 40 to 60, over loopback.

| Firefox ESR, after refused connections for 100 s; three browsers each | Until the edit is stored |
|---|---|
| With HTTP streams blocked | 19.0, 22.3, 32.4 s |
| With HTTP streams | 0.4, 0.5, 1.3 s. They opened a WebSocket again after 35, 43 and 56 s |

| 300 edits in turn from Node.js, through a test proxy; time to the acknowledgement | WebSocket p50, p99 | HTTP stream p50, p99 |
|---|---|---|
| nginx | 7.3, 22.4 ms | 11.4, 31.4 ms |
| HAProxy | 5.4, 11.9 ms | 8.2, 14.5 ms |

## The sixth tab

A browser has six HTTP/1.1 connections to a host. I meant to state that as a limit, expecting the sixth document to fail alone. In Chromium, once a sixth tab was open, the first saved nothing for the 30 s that I waited: six responses held every
connection, and no request could leave. Chromium and Firefox keep separate pools for requests with and without credentials, so streams now take the pool that other requests do not. Six tabs work, and a seventh waits without harming them.
A proxy that demands a cookie refuses the stream without credentials; the SDK then repeats it with them, and the shared limit applies again.

Counting streams with Web Locks was the alternative. It would have limited HTTP/2 users too, and does not exist on `http:` pages.
