# large-original-unchecked: an overtaken HTTP edit with over 4 MiB of formats was never checked for conflicts

A model found it by reading, and showed it in a unit test: an edit that changed `250` to `500` and set 1,000 long links merged to `300500` without a mark.

**Cause.** The gateway dropped an original that exceeded its limit. An edit may have 8 MB of formats, and an outline kept them.

**Fix.** Such an outline omits its format changes, which move no index, and the owner accepts that. Its wordings then lack those formats. An owner of 0.3.0 ignores it.

**Test.** `OriginalCheckerTest.checksAnEditWhoseFormatsExceedTheSizeOfAnOriginal`, which fails without the fix.

**The clients.** The SDK and the Java client dropped such an original too, so the same edit made offline was not checked. Both now omit format changes above 2 MiB, which leaves room for a second original on the same edit. The tests are "is reported although its formats exceed 4 MiB" in the SDK's `conflicts.test.ts`, an expected failure before, and `OriginalReportTest.omitsFormatsThatExceedTheSizeOfAnOriginal`.
