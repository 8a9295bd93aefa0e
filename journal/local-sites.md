# Three sites on one machine

**Problem.** The cost of distance and of a lost site was known only from [real machines](where-the-time-goes.md) and from a harness outside the project. A change to the commit path needs a
benchmark that any checkout can run, with a quarter of the peak in view: 100,000 connections, under 20,000 open files per process.

## Options

| Option | Result |
|---|---|
| `netem` | Not in this kernel, and needs root |
| Network namespaces, joined by a relay of packets on TUN devices | The outside harness: 15.6 and 80.6 ms for 15 and 80, and real TCP behavior in a cut. It needs root and C, and every command must enter a namespace |
| A delay inside the product's links, or in the generator's clients | Not built. It puts a hook on the hot path, bills the servers for it, and misses ZooKeeper, the SDK, TLS handshakes and other releases |
| A TCP relay with a port for each pair of site and node | Not built. A sequencer advertises one address to everybody, so the relay would not know the source's site |
| **A TCP relay, and a hosts file for each site** | Chosen. No root, no change in any node, the same 200 ports |

Nodes know each other as `localhost:PORT`, and `-Djdk.net.hosts.file` resolves that name to `127.0.10.SITE`. A node listens on its own site's address, and the relays on the same port of the other two.
So the address that a connection reaches tells its source, and traffic within a site meets no relay. Release c90fd4fc runs unchanged this way (`--server-release`).

Clients reach each site on `127.0.12.SITE`. The first version had all gateways on one host, which hid the clients' rule of failing over to another host first.
A relay needs two files per connection, so there is one process per 7,000, and they share the ports with `SO_REUSEPORT`.

What the relay gets wrong follows from ending TCP: it acknowledges bytes and accepts connections in a cut, so `TCP_USER_TIMEOUT` and connect timeouts never fire, and it cannot lose a packet.
It adds the handshake's round trip itself. Packets are estimated from its reads. No metric counts ZooKeeper's writes, so the benchmark reads the last transaction ID from the coordinators' logs.

## Accuracy

Echoes of 8 bytes for 6 s, after 4 s of warm-up, on three cores that other work also used:

| Round trip | Connections | Echoes/s | Minimum | p50 | p99 | Maximum (ms) |
|---|---|---|---|---|---|---|
| No relay | 10 | 1,000 | 0.02 | 0.08 | 1.1 | 4.7 |
| 15 ms, beside a build | 10 | 1,000 | 15.10 | 15.48 | 22.8 | 46.6 |
| 80 ms | 10 | 1,000 | 80.13 | 80.54 | 84.5 | 93.7 |
| 80 ms | 7,000 | 5,000 | 80.12 | 80.48 | 84.6 | 95.0 |

So the relay adds 0.5 ms to a round trip. Its tail depends on free cores, which is why each report gives its lag: a mean of 0.3 ms per packet in the quietest runs, and 13 ms in the busiest.
That lag leaves out the wait before a relay reads. A relay took about 100 us of CPU per packet at these rates, its start included. Under a quarter of the peak the relays will need several cores.

Each relay now reads its clients' sockets once a millisecond, on one thread, which adds up to 1 ms each way. At a quarter of the peak the relays then took 4.4 to 6.9 cores, in a run that saturated the machine. I have no run of that size without it.

## Baseline

The machine was busy: each run had three shared cores under a load average of 60 to 230, and was made once. The last three reported themselves invalid. The quarter of the peak has not been run.

Sites are 15 ms apart, and clients at 80 ms with TLS. The runs with 814 connections are `lost-site --scale 0.002` with 20 typists in the room: 200 keystrokes/s.

| Servers | Connections | Outage | Room's p99 on three sites | On two | Worst second of the return | Typist's pause (ms) | Coordinator writes/s, before and in the outage |
|---|---|---|---|---|---|---|---|
| This commit, before declared edits | 32 | 30 s | 126 | 209 | 301 | 2,458 | 2.6, 48 |
| The same | 814 | 12 min | 134 | 440 | 9,667 | 9,503 | 4.0, 38 |
| This commit | 814 | 35 s | 184 | 255 | 1,080 | 3,707 | 4.2, 77 |
| c90fd4fc | 814 | 35 s | 161 | 279 | 978 | 3,359 | 3.9, 72 |

- The first row agrees with the packet relay on c90fd4fc, which had a healthy p99 of 126 ms, 2.5 writes/s, and 157 to 200 ms without a site.
- Nothing was lost, duplicated or reordered, and no healthy phase had an eviction or an owner change. The fastest keystroke took 96.0 ms, against the 95 that the round trips allow.
- The 12 minutes shared their cores with the test suites. At the return a keystroke waited 10.8 s, which breaks promise 4, while the generator itself lagged by up to 14 s. That needs a run on free cores.
- In that outage the isolated coordinator's open files rose from 61 to over 190. [Its probes leaked sockets](bugs/probe-leaks-socket.md).

## A quarter of the peak

**Problem.** No run of that size was valid. I guessed that the relays waited for cores, and that the generators' G1 paused. Both were true, but the main cause was that the machine was full.
A profile at 3% of the peak gave 13 µs for each relayed packet, two thirds of it in the kernel, so better Java would have saved little. This kernel has neither `netem` nor `fq`.

Each row is three runs on 32 virtual AMD EPYC cores, with JDK 17 and seeds 4501 to 4503. Rows 1 and 2 alternated, and so did rows 3 and 4.

```sh
./lattice bench three-sites --scale 0.25 --duration 20s --set connectionsPerSecond=10000 \
  --set stored.documents=6000 --set stored.characters=1000 --set stored.largeDocuments=100 --seed 4501
```

| Clients' delay | Relays' priority | Generators | Cores of relays; generators | Clients' packets over 5 ms late | Generator lag p99 | Worst class's p99 (ms) | Valid |
|---|---|---|---|---|---|---|---|
| 15 relays | Normal | G1 | 6.2 to 6.6; 8.5 to 10.0 | 4.5, 55, 13% | 6.7, 47, 11 | 252, 717, 288 | 0 |
| 15 relays | Real-time | ZGC | 6.4 to 7.2; 9.2 to 9.4 | 0% | 112, 52, 25 | 993, 643, 494 | 0 |
| In the generators | Real-time | G1 | 1.0; 11.1 to 12.4 | 0.88, 1.73, 0.82% | 4.7, 12, 4.6 | 211, 379, 234 | 2 |
| **In the generators** | **Real-time** | **ZGC** | 1.0; 10.7 to 12.2 | 0.20, 0.64, 0.25% | 2.8, 4.3, 3.0 | 174, 241, 216 | 3 |

- **The generators delay their own sockets,** below TLS, with the relay's queue. That saves 3 to 4 cores net. They serve the relay's faults and counters, so its limit of 1% late packets applies to them.
  The objection in the first table does not: no node has a hook, and the links between sites, HTTP and SDK clients still pass a relay. A run with SDK clients, with one generator or on a given cluster uses relays for everything.
  One behavior differs: a paused reader fills only the kernel's buffers, without the relay's 4 MiB.
- **Real-time priority** made the relays punctual, and on the full machine made everything else worse. It stays for the two relays between sites, which were up to 3.75% late in row 1. I did not time rows 3 and 4 without it.
  The JVM refuses a negative `JavaPriority10_To_OSPriority`, so the relay calls `chrt`.
- **ZGC** came with a pretouched heap and `ActiveProcessorCount`, which I did not separate. Together they cut the lag's p99.9 from 23 to 44 ms to 6 to 19.

**The target is still missed:** one of the three valid runs is under 200 ms, and with the warm-up they have 300, 407 and 323 ms, from their first 4 to 8 s. The run with 241 ms had 10 owner changes in its measured seconds.
I did not find out why. The servers take 10.1 to 10.6 cores, and the machine is still 70% busy. `lost-site` has not run at this size.
