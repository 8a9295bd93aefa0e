# together-14: after her own Enter, a user typed in another user's new line

A model tester found it on `672cf1ba`, with real processes. The newline counted as her typing run, so her caret stayed before the whole line that he added at its index. A caret now moves after inserted whole lines.

**Test.** The editor's `remote-edits-and-view.test.ts`; without the fix it saves `Now Clause`.

**Failed attempt.** The first version also moved after a bare newline. A second model tester showed that two concurrent Enters at one index then put both carets in one line, where the clauses fused. The two deltas are equal, so time decides:
within 2 s of a local edit, or while one is unsaved, a caret stays before bare newlines, as in 0.3.0. The same file tests that.

**Within those 2 s** the bug remained, so the second editor now avoids the ambiguous delta. If another user has just pressed Enter and has the caret at the start of the next line, Enter at a line's end inserts its newline at its own index.
That needs her presence, which a user beyond the first 1,000 lacks.

**Rejected.** Taking a later selection report as proof that its author had seen the first Enter. The owner advances each report to its own version, so it proves nothing.
