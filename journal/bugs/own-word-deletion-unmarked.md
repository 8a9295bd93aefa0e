# own-word-deletion-unmarked: `USD 1250` against `USD ` was frozen as `USD 1`, unmarked

**Found by** a model tester, on real processes. A regression of `684a9813`.

**Cause.** A typist's deletion of its whole word counted as a correction once another user had typed beside it, although that user may have been extending the word.

**Fix.** That rule is undone, so the [false mark](word-correction-marked.md) that it removed is back.

**Test.** `compositions.test.ts`, "marks a digit that extends a number which its typist deletes at once", which fails without the fix.
