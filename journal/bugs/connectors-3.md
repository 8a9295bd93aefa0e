# connectors-3: a document that took its gateway over 5.5 s to load never opened

A model tester found it in release 0.3.0. Each attempt cancelled the load.

**Cause.** The gateway sent `QUEUED` only before the load had started, so the client took it for silent.

**Fix.** It sends `QUEUED` until the snapshot arrives, unless it is cut off from the owner.

**Test.** `OpenQueueTest.keepsClientInformedWhileItsOwnLoadRuns`. The tester's document opens after 10.7 s, with one load.

**Cost.** A client stays with a gateway whose load is slow, up to the opening timeout of 30 s.
