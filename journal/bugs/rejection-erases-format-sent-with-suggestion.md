# A rejection erased a direct format that was sent together with a suggested one

**Found by** a model tester of the fix of [rejection-erases-saved-format](rejection-erases-saved-format.md), as check-repairs-3. An offline user struck a word directly and suggested italics for it. The rejection of another user's concurrent suggested strike removed the strike, without a mark.

**Cause.** `FormatRules` classified a whole hunk, so one format mark made all of its attributes suggested.

**Fix.** An attribute is direct if no format mark of its hunk names it. If a concurrent edit has already removed one of those marks, the log lacks its attributes, and the whole hunk still counts as a suggestion.

**Test.** check-repairs-3 in `web/client/test/regressions/repeated-text.test.ts`.
