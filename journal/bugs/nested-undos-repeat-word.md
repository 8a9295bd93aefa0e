# nested-undos-repeat-word: two undos of unequal, overlapping deletions restore the shared word twice

**Found by** a model tester, on real processes, in 36 of 36 cases. Alice deletes `shall not ` and Bob `not `, and both undo. The text is `shall not not be`, and is marked. Release 0.3.0 restored the original.

**Cause.** Since [together-2](together-2.md), only equal text counts as the same restoration, because typed text can contain a word by chance, and the undo then lost it.

**Open, with no attempt at a fix.** An entry does not say that it is an undo. The SDK would have to infer that from the deletions that the other user shared.

**Test.** `overlapping-undos.test.ts` requires the mark, and has the expected failure.
