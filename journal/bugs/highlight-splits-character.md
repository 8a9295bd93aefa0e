# highlight-splits-character: a key was refused with "That change was not made"

CI found it. The editor's random-keys test failed in about 1 run of 200. Release 0.3.0 has the same code.

**Cause.** An empty conflict is highlighted by up to 20 code units on each side, which could end within a surrogate pair. The halves were then in two elements, an arrow key put the caret between them, and the SDK refused the next edit. A letter could be separated from its accent in the same way, without a refusal.

**Fix.** Every highlight is expanded to grapheme boundaries.

**Wrong guesses.** Undo, line format repair and the selection's mapping; 1,000 seeds of an SDK-only driver threw nothing. With mostly emoji as keys, the browser test gave 28 refusals in under five minutes, and a trace of the DOM selection showed text nodes with half a pair.

**Test.** `web/editor/test/cluster/highlights.test.ts`; both cases fail without the fix.
