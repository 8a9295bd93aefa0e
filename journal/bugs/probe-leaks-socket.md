# probe-leaks-socket: a coordinator kept a socket for each probe of a silent member

**Found by** `bench lost-site`: the isolated coordinator's file descriptors rose from 75 to 186 in 12 minutes. All the extra ones were connections to its peers' control ports.

**Cause.** `HttpsURLConnection` leaves its socket open when the TLS handshake times out, until a garbage collection. A paused process accepts connections just as the benchmark's relay does.

**Fix.** `ControlClient` disconnects after any failure. **Test.** `CoordinatorTlsTest.closesConnectionToMemberThatNeverAnswersHandshake`.
