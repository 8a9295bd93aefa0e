# undo-leaves-format-gap: an undo or redo left a gap in a strikethrough, unmarked

A model tester found it, also in release 0.3.0. Alice strikes a sentence, Bob types `not` in it, and her undo leaves only `not` struck. A redo, the undo of a deletion, and the undo of a strikethrough within a wider one each left `not` unstruck.

**Cause.** A step reported overlaps only for text, and the owner saw no concurrent entry.

**Fix.** A span records the last remote strikethrough or script beside it. Where another user has formatted or inserted since the step, `findFormatGaps` compares those formats at the ends of the text that the step restores or formats.
A strikethrough that only adjoins the step's text within a sentence is marked too, because an editor's delta omits text that is struck already.

**Test.** The cases on strikethroughs, and the property test, in `web/client/test/unit/undo-after-remote-change.test.ts`. Those that expect a mark fail without the fix.
