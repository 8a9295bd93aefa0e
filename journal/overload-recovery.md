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

Later runs, on builds of 0.4.0. Other work overloaded the machine, so none of them decides a time bound. None lost, duplicated or reordered an edit.

| Run | Load | Result |
|---|---|---|
| Conformance 401, 403 and 404 on `9c2864b0` | 93 to 133 | 401 passed. The others failed only the p99, with 600 and 200 ms |
| Conformance 1, 103, 104, 304 and 305 on `191a62c0`, for 2 to 5 minutes | 45 to 122 | **All failed.** All but 104 missed the p99, and 1, 103 and 305 had waits of 11 to 17 s after outages. Seeds 1 and 104 showed that [ordinary HTTP replacements were refused](bugs/api-22.md), which `2c95e6a2` fixed |
| `soak --seed 7` on `2d30957f`, 11.4 million entries | 15 to 130 | Promises 1 to 3 held. Keystrokes of the first seconds waited up to 14 s, and the generators lagged. The heap of the gateway that was never killed was 77, 121 and 95 MiB by thirds. The resident memory of two sequencers grew to about 800 MiB, for a reason that was not examined |

On `fbca7845`, at loads of 12 to 18, conformance 1, 103, 104 and 305 passed in about 5 minutes each, with a p99 of 74, 78, 33 and 27 ms.

Not repeated: the unready sequencer, `lost-zone`, `reconnect-storm` and the browser runs.
