# append-lands-in-new-last-line: words appended to the last line landed in a line that another user added

It was a documented limit of 0.3.0. `Fees`, with ` and costs` from one user and Enter and `Term` from another, became `Fees` and `Term and costs`, with no mark.

**Cause.** No edit may insert after the final newline, so both are inserts at one index. For the same reason, a caret at the end of the last line followed another user's Enter.

**Fix.** A caret at the end of a line stays in that line, and typing there precedes an Enter that the page has received but not displayed. If the inserts are merged in the log with the line first, the SDK of the later one marks both. For HTTP edits and the Java client, [the owner does](line-format-on-wrong-line.md).

**Rejected.** Sending every append as a continuation would give the intended text, but its first key would split the word of anyone who is typing there. Moving the words afterwards would detach them from their caret and undo step.

**Tests.** The editor's `concurrent-lines.test.ts`, the SDK's `line-formats.test.ts`, and `LineFormatComparisonTest`.

**Cost.** One comparison of lengths per remote insert while an edit is pending. It was not timed.
