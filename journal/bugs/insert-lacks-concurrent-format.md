# insert-lacks-concurrent-format: an insert lacked the concurrent format of the text around it, unmarked

**Found by** model testers; 0.3.0 has it too. A word typed in new bold text stayed plain, and a struck `250` got a live `0`.

**Cause.** A retain does not cover an insert. The fix of [insert-in-struck-range](insert-in-struck-range.md) compared only visible inserts strictly inside a strikethrough or script, and did not look at their attributes, which also made false marks.

**Fix.** `FormatComparison` marks any insert that lacks the other side's format, and lies in its text or extends one of its words.

**Test.** The SDK's `lost-formats.test.ts`, on a cluster in both orders.
