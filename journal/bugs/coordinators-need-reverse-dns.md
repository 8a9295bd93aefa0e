# coordinators-need-reverse-dns: with credentials, coordinators were unreachable while reverse DNS timed out

**Found by** a model tester, with a DNS server that drops PTR queries.

**Cause.** The JDK's `HttpsServer` resolves the name of each client before its handshake.

**Fix.** `ControlServer` runs on Netty.

**No test in the suite,** because JDK 17 cannot replace its resolver in a running process. The tester's script needs network namespaces.
