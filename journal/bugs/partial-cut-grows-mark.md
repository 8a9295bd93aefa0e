# partial-cut-grows-mark: a mark grew over unrelated clauses, or missed a pasted part

Model testers found both with real processes. A word of a conflict was deleted, and the same word was inserted in another clause: all lines between stayed marked. A part that another user pasted, or a part of a passage of over 256 characters, got no mark.

**Cause.** A mark has one range, so it grew to cover the paste. It derived the part from its own text, and searched only for the user who had cut it.

**Fix.** A mark stores its last cut part with its context, and a paste by any user who may read it gets a new mark (`Mark.markPaste`). A word that is deleted and inserted elsewhere equals a cut and a paste, so that word alone is still marked.

**Test.** `PastedPartTest`, which fails without the fix.

[cut-part-pasted-unmarked](cut-part-pasted-unmarked.md) replaced the one stored part by a list.
