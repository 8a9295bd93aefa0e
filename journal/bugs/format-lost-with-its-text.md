# format-lost-with-its-text: a format was lost, unmarked, when its text was concurrently replaced or moved

**Found by** model testers, in both browsers and over HTTP; 0.3.0 has it too. A struck `not` was live again after another user's move or pasted revision, and a freeze sealed it.

**Cause.** A format is a retain, which vanishes against a deletion. The SDK asked for the check after its transformation had removed the format.

**Fix.** `FormatComparison` marks any insert that lacks the other side's format and replaces its text. It searches the side's inserts for deleted text that was formatted, and otherwise leaves an ended mark that a later paste or undo opens. Carrying the format over was rejected, because the owner logs no edit of its own.

**Tests.** The SDK's `lost-formats.test.ts`, on a cluster in both orders, and `format-gaps.test.ts`.

**Cost.** More timely edits are checked, and each such check loads the base version.
