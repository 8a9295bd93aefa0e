# overlap-past-document-end: an `overlap` event covered other words, or ended after the document

A model noted it as a lead. Random edits with several changes reproduced it 148 times in 1,500 seeds.

| Cause | Fix |
|---|---|
| A watched word was measured around one change, as if the edit had no other in that word | Its ends are mapped through the whole edit |
| The event of an undo's collision is emitted in a microtask, with the range from before any edit in between | Queued ranges follow each edit |

**Test.** The three cases of `overlap-ranges.test.ts` fail without the fix.
