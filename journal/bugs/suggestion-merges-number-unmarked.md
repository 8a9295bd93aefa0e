# An offline suggestion and a direct edit merge to a number that nobody wrote, and a freeze succeeds

Open. A model tester found it on real processes (check-sdk-3). Release 0.5.0 has it too.

In "Pay 15000 euros for 24 months.", an offline suggester changes `months` to `weeks` while an editor changes `24` to `12`. After the acceptance the text is "12 weeks", without a conflict.
`1500` against `5000` gives `500`. `15500` against `5000` gives `5500`, with a conflict that the acceptance ends. Each fails the freeze if the offline user edits directly.

**Cause** (inferred, not traced). The detector reads a suggested deletion as a format, so the suggestion replaces no word. The acceptance is concurrent with nothing, so it counts as writing the result.

**Test.** `check-sdk-3` in `web/client/test/regressions/offline-suggestions.test.ts`, which is expected to fail.
