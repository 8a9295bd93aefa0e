# format-lost-in-revised-move: a strikethrough was lost, unmarked, if its clause was moved and edited

**Found by** a model tester, in the fix of [format-lost-with-its-text](format-lost-with-its-text.md). One user struck `not`, while another moved the clause and added a comma.

**Cause.** `FormatComparison.findCopy` needed an exact match of 32 characters on each side.

**Fix.** Moves use the word alignment. The tester's script now finds a mark in all six cases, on real processes.

**Test.** "a struck word that is moved with a comma" in the SDK's `lost-formats.test.ts`.
