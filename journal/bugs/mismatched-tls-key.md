# mismatched-tls-key: a gateway whose key did not match its certificate was ready, and served nobody

**Found by** a model tester, on real processes. Release 0.3.0 has it too. A rolling rotation that checked the monitoring port took all gateways down.

**Cause.** Neither Netty nor the JDK compares the key with the certificate when it loads them.

**Fix.** `ClientTls` completes one handshake in memory before the gateway starts. See [valid-tls-pair-refused](valid-tls-pair-refused.md) for its client.

**Test.** `ClientTlsTest`, which failed without the fix.
