# drafting-D7: a line's format was credited to the user who split or joined it

A model tester found it on `672cf1ba`, with real processes. Bob indented a clause, Alice pressed Enter in it, and the redline named only Alice.

**Cause.** A line's formats are on its newline, and a split or a join gives the text another newline.

**Fix.** In `LineChanges`, that newline inherits the authors of the formats that stay. A `FormatChange` has an editor beside its author, so that undoing a join uncovers the second line's authors. If a join leaves the newline unchanged, the view names the change without a user.

The first attempt erased the history of the newline that Enter pushes into a new line. A random test then found a changed format without any author. That newline is now credited to the user who pressed Enter.

**Tests.** `RedlineAuthorsTest.keepsAuthorOfLineFormatThroughSplit` and `keepsAuthorsOfLineFormatsThroughJoinAndItsUndo`, and one of the editor's `FORMAT_CASES`. They fail without the fix. [Cost](guards-9.md#cost).
