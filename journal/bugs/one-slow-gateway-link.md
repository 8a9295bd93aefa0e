# one-slow-gateway-link: typists stay on a gateway whose link from their owner is slow

**Found by** a model tester, on real processes of 0.3.0. With 400 ms of delay from one sequencer to one of three gateways, that pair's typists waited over 400 ms for as long as the delay lasted. The status was `HEALTHY`.

**Cause.** `DegradedNodes` needs most observers, so neither end is degraded. A client's comparison pings only the gateway, and not the path to the owner.

**Test.** `GatewayLinkTest.typistAvoidsSlowLinkFromOwnerToItsGateway`, which is expected to fail.

**Open.** No fix was tried. It needs a verdict for each pair of nodes, and routes that do not send the clients back.
