# api-12: the conflict in a fused word was lost when its line was moved

A model tester found it in release 0.3.0. The mark on `sixty` in `sixtyLate` did not follow a cut and a paste.

**Cause.** The search demanded a word boundary at both ends.

**Fix.** The stored context replaces the boundary; see [api-1](api-1.md). A quarter of the marks in `MarkPropertyTest` are in fused words.
