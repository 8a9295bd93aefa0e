# clients-13: a text export lost a leading U+FEFF

A model tester found it in release 0.3.0. The gateway had sent it.

**Cause and fix.** `Response.text()` strips a byte order mark. The SDK now decodes with `ignoreBOM`.

**Test.** "keeps a U+FEFF" in `web/client/test/unit/http.test.ts`.
