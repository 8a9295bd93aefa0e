# open-fails-at-long-round-trip: a document does not open at a round trip of several seconds

**Found by** a model tester, on real processes.

After `04a13e13`, `openDocument` still fails at 8 s, and from 5.5 s with an emulated TCP handshake.

**Open.** No second fix was tried.
