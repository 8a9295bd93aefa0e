# connectors-9: a document of over 16 KiB never opened at 3.2 kB/s

A model tester found it in release 0.3.0. The round trip was 600 ms.

**Cause.** `OPENED` shared a WebSocket message with the first part, so the round trip and the part's transfer counted against one timeout of 5.5 s.

**Fix.** `OPENED` travels alone before a message of over 4 KiB.

**Test.** `TransferPartsTest.openedDoesNotWaitForTheFirstPartOfALargeSnapshot`. **Cost.** One more frame in such an open.
