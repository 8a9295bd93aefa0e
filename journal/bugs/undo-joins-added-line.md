# undo-joins-added-line: after an undo, another user's sentence joined the next heading

**Found by** a model tester, in Chromium. Above a heading, Alice presses Enter and types a sentence. Bob appends one, and Alice undoes.

**Cause.** The undo deleted Alice's newline, which by then ended Bob's text.

**Fix.** A step remembers a newline with which it added a line, as opposed to splitting one. If that line has other text, the newline leaves the step, and so does the step's format of that line. Likewise, a deleted line now returns before text that another user has typed at the start of the next one, which a random schedule found.

**Test.** "The undo of an added line keeps it" in `web/client/test/cluster/simulated/undo.test.ts`, which fails without the fix.
