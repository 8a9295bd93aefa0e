# format-lost-with-its-text: a format was lost, unmarked, when its text was concurrently replaced, moved or extended

**Found by** model testers, in both browsers and over HTTP; 0.3.0 has it too. A struck `not` was live again after another user's move or pasted revision, and a freeze sealed it. A heading was lost with its replaced newline, a word typed in new bold text stayed plain, and a struck `250` got a live `0`.

**Cause.** A format is a retain, which vanishes against a deletion and does not cover an insert. The fix of [insert-in-struck-range](insert-in-struck-range.md) compared only visible inserts strictly inside a strikethrough or script, and did not look at their attributes, which also made false marks. The SDK asked for the check after its transformation had removed the format.

**Fix.** `FormatComparison` marks any insert that lacks the other side's format and replaces, extends or lies in its text. It searches the side's inserts for deleted text that was formatted, and otherwise leaves an ended mark that a later paste or undo opens. Carrying the format over was rejected, because the owner logs no edit of its own.

**Second attempt.** A model tester showed that an exact search for 32 characters on each side missed a move with an added comma, and marked other clauses with the same opening. Moves now use the word alignment, and a later paste must have 128 characters on each side.

**Tests.** The SDK's `lost-formats.test.ts`, on a cluster in both orders, and `format-gaps.test.ts`.

**Cost.** More timely edits are checked, and each such check loads the base version. A later paste of under 12 cut characters is not marked, because it cannot be told from new text.
