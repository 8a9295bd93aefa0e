# connectors-5: a proxy's 400 stopped the Java client for good

A model tester found it in release 0.3.0. Its pending edit failed with `unsupported_protocol`.

**Cause.** Every 400 in a handshake was taken for that error.

**Fix.** Only a body with that code is. Any other refusal fails one attempt.

**Test.** `LatticeClientTest.statusCode400OfAProxyFailsNoEdit`.
