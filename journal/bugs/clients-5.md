# clients-5: a document whose upload took over 12 s could never be created

A model tester found it in release 0.3.0. No option changed that.

**Cause.** The timeout for the response's headers included the upload, whose progress `fetch` does not report.

**Fix.** Every attempt but the first also gets the time that its body needs at 3 kB/s, up to the gateway's limit of 120 s. The first stays short, so that a frozen gateway costs no more than before.

**Test.** `web/client/test/unit/slow-transfers.test.ts`.

**Cost.** A slow upload loses its first 12 s: 2 MB at 1 Mbit/s took 29 s instead of 16 s.
