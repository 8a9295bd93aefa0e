# paste-from-terminal-or-markdown: a paste kept `[32m`, or dropped struck text

Both were noted in the journal of 0.3.0.

**Causes.** Only the escape character of a terminal's color code was removed. Every `<del>` counted as a tracked deletion, although Markdown renders strikethrough that way.

**Fix.** The SDK's `normalizeText` and the HTTP import remove whole control sequences. A `<del>` without a sign of tracking is pasted as struck text, so a redline that has only bare deletions is too.

**Tests.** The editor's `clipboard.test.ts`, and `PlainTextEncoderTest`. Three tests that used a bare `<del>` as a tracked deletion now give it a `datetime`.
