# one-slow-gateway-link: typists stay on a gateway whose link from their owner is slow

**Found by** a model tester, on real processes of 0.3.0. With 400 ms of delay from one sequencer to one of three gateways, that pair's typists waited over 400 ms for as long as the delay lasted. The status was `HEALTHY`.

**Cause.** `DegradedNodes` needs most observers, so neither end is degraded. A client's comparison pings only the gateway, and not the path to the owner.

**Fix.** While no gateway of a cell is an outlier to most sequencers, one sequencer's report of a mean delay of 100 ms degrades the gateway, with the lowest priority under the usual cap. Every gateway receives that report, so routes avoid it too. A verdict for each pair was rejected: it needs its own routes, admission and probation.

**Cost.** The gateway also loses its clients of other owners. Links between cells that carry no probes are still not measured.

**Test.** `GatewayLinkTest.typistAvoidsSlowLinkFromOwnerToItsGateway` (594 ms without the fix), and `DegradedNodesTest`.
