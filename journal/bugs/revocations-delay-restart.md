# revocations-delay-restart: with many revocations, a sequencer's restart delays typing

**Found by** a model tester, on real processes of 0.3.0. With 7.6 MB of revocations and 40 gateway links, the slowest keystroke of a rolling restart took 0.35 s, up to 2.4 s at 1 Gbit/s, and 2.9 s at 500 Mbit/s. Nothing was lost.

**Cause.** `LiveSession.onOpen` encodes and sends the whole table on every new link, also to a gateway that has it.

**Test.** `GatewayLinkTest.sequencerRestartWithManyRevocationsDelaysNoTypist`, which is expected to fail. The simulator shows the transfer, but not the time of the encoding.

**Open.** No fix was tried. A gateway could name the bucket versions that it holds, and receive only the others.
