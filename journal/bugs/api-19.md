# api-19: a redline credited an amount to a user who never wrote it

A model tester found it on `672cf1ba`, with real processes. Alice wrote `1,000,000`, Bob deleted `,000`, and `1,000` was Alice's.

**Cause.** A deletion of text that is newer than `from` left no trace.

**Fix.** `WordEditors` records who separated each character from its neighbour. A word that was shortened or joined there is that user's, until the neighbour returns by an undo or a restore.

**Tests.** `RedlineAuthorsTest.namesLastUserWhoShortenedNewWordUnlessUndone` and `creditsShortenedWordToDeleter`, which fail without the fix. The first also failed two attempts: crediting only the adjacent span, whose extent an undo changes, and dividing a word between two editors, which fails for one character. The later editor now counts. [Cost](guards-9.md#cost).

## Not changed

If Bob deletes the whole word `not` from Alice's new clause, the rest stays Alice's and Bob is not named. Neither version has that word, so a net difference has no passage for it, and Bob wrote none of the remaining words. `docs/lawyers/history.md` states this.

A chosen wording stays the chooser's. Its entry equals that of a user who cuts `300500` to `500` against the intent of both writers, and a flag from the client would let the client decide authorship. Moved text from before `from` stays the mover's, because its writer changed nothing in that range.
