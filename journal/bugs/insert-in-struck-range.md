# insert-in-struck-range: a word typed in a concurrently struck range stays unstruck, with no mark

The journal of 0.3.0 noted it, and two HTTP edits reproduce it.

**Cause.** A format covers only the characters that its author saw, and neither the SDK nor the owner compares an insert with a concurrent inline format.

**Fix.** The owner marks an insert within text whose strikethrough, superscript or subscript the other side changed. Both clients ask for that check, also for a timely edit. [format-lost-with-its-text](format-lost-with-its-text.md) extends it to all formats. Extending the strikethrough was rejected: it would void a word that its author meant.

**Tests.** `LineFormatComparisonTest.marksInsertWithinConcurrentStrikethrough`, `OriginalReportTest` and the editor's `format-gaps.test.ts`. The last replaces an expected failure on a fake server, which has no checks.
