# partial-cut-grows-mark: a mark grew over unrelated clauses, or missed a pasted part

Model testers found both with real processes. A word of a conflict was deleted, and the same word was inserted in another clause: all lines between stayed marked. A part that another user pasted, or a part of a passage of over 256 characters, got no mark.

**Cause.** A mark has one range, so it grew to cover the paste. It derived the part from its own text, and searched only for the user who had cut it.

**Fix.** A mark stores its last cut part with its context, and a paste by any user who may read it gets a new mark (`Mark.markPaste`). A word that is deleted and inserted elsewhere equals a cut and a paste, so that word alone is still marked.

**Test.** `PastedPartTest`, which fails without the fix.

**Open.** A model tester retyped the remainder, or deleted another part, before the paste, which then had no mark. `marksAPartThatIsPastedAfterItsRemainderWasShortenedAndRetyped` is expected to fail. A list of parts that outlives the conflict should fix it, and was not run.
