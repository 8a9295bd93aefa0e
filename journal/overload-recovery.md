# Recovery from overloads, and repeated runs

A model made one run of each on a shared machine of 32 cores. "Load" is its load average. To starve a cluster, all nodes shared one core with busy loops while typing continued.
No run lost an edit, and all copies converged. The rooms' generators lagged, so their latencies are no benchmark results.

| Overload | Load | Typing recovered after | Conflict checks |
|---|---|---|---|
| 24,000 keystrokes/s on two cold cores for 20 s, then 2,000 | 66 to 72 | 3 s | Still running 40 s later |
| 900 typists, starved for 25 s | 56 to 83 | About 8 s | Still running 60 s later |
| 1,400 typists, starved for 12 s | 19 to 28 | About 6 s | **Still running 60 s later;** `GET /conflicts` waited its 5 s |
| 300 typists, and 1,700 more for 20 s | 57 to 72 | About 22 s, when the generator had caught up | Still running. The text check failed on its entry count, probably because two groups shared the document |
| `closing-call`, starved for 25 s | 26 to 48 | 7 s | [A hang](bugs/check-backlog-after-overload.md) |

## Evictions

Creating, opening and reading 6,000 documents with 12,000 clients evicted nobody, with 9 sequencers and 6 gateways on six shared cores, or with 5 and 3 on a core each. Other typists had a p99 of 527 and 283 ms, at loads of 26 to 31 and 13 to 90.
In the starved `closing-call`, evictions rotated among the sequencers and ended 16 s after the starvation. Killing the owner of a room of 150 typists, with 5 sequencers and 3 gateways at a load of about 40, evicted nobody in the next 120 s.

## Unexplained runs

The conformance runs were shorter than the originals, and a seed now draws other faults.

| Run | Load | Result |
|---|---|---|
| Simulator seed 42 | | Passed |
| Conformance 402, 7 faults | 11 to 17 | Passed, with a p99 of 24 ms. No request was slow after the restart of all nodes |
| Conformance 401, 403 and 404, with 5, 4 and 9 faults | 72, 11, 36 | Every time bound held (p99 146, 23 and 24 ms). **All failed,** because the owner of `5b9805f5` logged a repair that no client had sent |

Not repeated: seeds 1, 103, 104, 304 and 305, the unready sequencer, the soak, `lost-zone`, `reconnect-storm` and the browser runs.
