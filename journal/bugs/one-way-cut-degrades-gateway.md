# one-way-cut-degrades-gateway: a zone that received nothing degraded the only working gateway

**Found by** a check of the promises on overloaded cores, in 1 of 19 cuts. An edit waited 10.3 s.

**Cause.** A sequencer that can send but not receive takes its links for slow, until they count as silent after 1.5 s. A gateway with two earlier slow seconds is its outlier before that, and one report suffices for a slow link. The gateway then sent its clients to the lost zone for its probation of 5 s.

**Fix.** A single report degrades a gateway only while its reporter answers probes within 500 ms of its latest round trip. With 100 ms, retransmissions counted too, and `SiteTest` failed on a lossy link.

**Test.** `DegradedNodeTest.sequencerThatStopsReceivingFromGatewayDoesNotDegradeIt`. The cause is inferred from the run's logs and that test; the run was not repeated.
