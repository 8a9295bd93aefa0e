# One late keystroke put every sequencer into a crash loop

**Found by** a tester model on 0.5.0 (limits-1). After 1,200 replacements of a 350,000-character contract, an edit with `baseSeq` 1 ended its owner with `OutOfMemoryError`, and then each new owner, because the check is in the log.

**Cause.** A replay was limited to 100,000 entries of any size.

**Fix.** [A replay stops at 192 MiB or 6 s of work](../detector-segments.md), and the edit is marked unchecked. The estimate now counts hunks, deleted and formatted text. The rule needs no new format, so it also covers entries that 0.5.0 saved.

**Tests.** `SegmentTest.marksALateEditOnceItsReplayExceedsTheByteLimit` and `marksDisputedTextThatReturnsFromBeyondTheByteLimit`. The tester's script passed with 1 GiB: no exit, and waits of up to 101 ms.
