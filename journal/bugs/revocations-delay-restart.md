# revocations-delay-restart: with many revocations, a sequencer's restart delays typing

**Found by** a model tester, on real processes of 0.3.0. With 7.6 MB of revocations and 40 gateway links, the slowest keystroke of a rolling restart took 0.35 s, up to 2.4 s at 1 Gbit/s, and 2.9 s at 500 Mbit/s. Nothing was lost.

**Cause.** `LiveSession.onOpen` encodes and sends the whole table on every new link, also to a gateway that has it.

**Fix.** A gateway's `Hello` has a hash of each bucket that it has received, and the sequencer sends only the others. Versions would not do: they repeat after the coordinators' recovery. A gateway that starts still gets the table from each seed.

**Test.** `GatewayLinkTest.sequencerRestartWithManyRevocationsDelaysNoTypist`, which fails without the fix. Its first version stopped all sequencers at once by mistake, and so measured a failover.
