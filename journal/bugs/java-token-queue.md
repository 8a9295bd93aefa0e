# java-token-queue: the Java client kept losing connections after its token service had recovered

A model tester found it in release 0.3.0. One supplier call that never returned left every document offline for good.

**Cause.** Each connection attempt of each document queued a call on one thread, without a timeout, and refreshes waited behind those.

**Fix.** `SharedTokenProvider` answers all waiting requests with one call. It starts another after 10 s, doubling that timeout, and takes the first result.

**Test.** `SharedTokenProviderTest` and `LatticeClientTest.opensAlthoughTheFirstCallOfTheSupplierNeverReturns`.

**Cost.** A supplier that blocks for over 10 s can run concurrently with itself.
