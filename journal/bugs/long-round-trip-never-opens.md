# long-round-trip-never-opens: at a round trip of 8 s, only the first key was saved

A model tester noted it in release 0.3.0. Through a delaying relay to real processes, 1 of 30 keys was saved, and the SDK was still offline 90 s later.

**Cause.** A client left its gateway after 7 s without an acknowledgement, and then waited only 5.5 s for each `OPENED`.

**Fix.** In both clients, that wait is at least the handshake's duration plus 1.5 s, and an edit gets one more timeout per 4 s of the connection's shortest round trip. All 30 keys were then saved, 13 s after the last. Nothing changes below 4 s.

**Tests.** `ClientConnectionTest.opensAndSavesOnOneConnectionAtRoundTripOf8Seconds` and the SDK's `short-partition.test.ts`, which fail without the fix.

**Limit.** A gateway waits 10 s for `OPEN`, which bounds the round trip.
