# Opening many documents at once

## Problem

Of 40 documents that a page opened at once, 12 ended on [HTTP streams](http-streams.md). A browser runs one WebSocket handshake per address at a time, and the SDK took the wait behind the others for a blocked WebSocket.

## Options

| Option | Result |
|---|---|
| Longer timeouts | Not built. They delay the fallback for everyone behind a proxy, and fail again with more documents |
| A limit of several opens | Not built. With a slow link, the last of them still waits for over 200 ms, which counts as a stalled handshake |
| **One first handshake at a time** | The browser has that limit anyway. The slot is free at the handshake's end, so snapshots still download in parallel, and after 1 s at most |

The queue belongs to the page, not to a client, because tokens for single documents need one client each. Reconnections do not wait in it: after a gateway's failure the HTTP streams are the faster way back.

## Measurement

Chromium opened 40 documents through a relay with a round trip of 80 ms, three times each in turn, on a busy machine.

| | All are open after | On a WebSocket | Attempts of HTTP streams |
|---|---|---|---|
| Without the queue | 5.2, 5.8, 6.5 s | 34 each time | 95 to 113 |
| With it | 3.9, 3.8, 3.9 s | 40 | 0 |
