# together-14: after her own Enter, a user typed in another user's new line

A model tester found it on `672cf1ba`, with real processes. The newline counted as her typing run, so her caret stayed before the whole line that he added at its index. A caret now moves after inserted whole lines in any case.

**Test.** The editor's `remote-edits-and-view.test.ts`; without the fix it saves `Now Clause`.
