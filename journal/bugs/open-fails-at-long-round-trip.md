# open-fails-at-long-round-trip: a document does not open at a round trip of several seconds

**Found by** a model tester, on real processes.

After `04a13e13`, `openDocument` still fails at 8 s, and from 5.5 s with an emulated TCP handshake.

**Cause.** An attempt got the full handshake timeout only if no other was running. Staggered attempts overlap from the first expiry on, so all later ones got half of it, and 12 s at most. An HTTP attempt always had 12 s. The documented limit of 10 s counted one round trip per handshake, although TCP, TLS and the upgrade take three.

**Fix.** One running attempt always has the full timeout, and an HTTP attempt's timeout doubles after every three expiries. The documented limit follows from the longest timeout: 24 s for three round trips. An open still ends at the caller's `timeoutMillis`, whose default covers a round trip of 3 s with TLS.

**Test.** `short-partition.test.ts`, "opens a document over a handshake of", and `slow-transfers.test.ts`, "finishes a read whose connection and headers take 23 s".
