# fused-word-moves-unmarked: a fused word was frozen if its line was revised, moved or cut within 3 s

A model tester found it on real processes, in 9 of 9 runs, and also in release 0.3.0.

**Cause.** `JunctionTracker` dropped a junction at its first word boundary, also if a deletion of the whole word had left that, or a Backspace then removed it. Any key after `not not ` ended that junction too.

**Fix.** A deletion of the whole word makes the result final, and the mark follows the text from there. A separation must last for 3 s, and ends if its user restores the merged text, which a second model tester found missing. A separate word after a repetition leaves it a conflict.

**Failed attempt.** Restoring the junction after any user's edit. Another typist's wrong key can equal the deleted one, which marked at least 5 of 700 seeds of `TimelyTypingPropertyTest`.

**Second fix.** Two prefixes that a user cut from their word within those 3 s counted as a repair, so their paste was unmarked. A deletion across the junction now leaves an ended mark that awaits its paste, as a short formatted cut does; one of over 256 characters makes the result final. `TimelyWordTest.marksTwoPrefixesThatAreMovedAtOnce` and eight more cases fail without it. On real processes, 0 of 6 pastes were marked before, and 6 after; a deletion without a paste leaves no mark.

**Test.** Eleven cases of `TimelyWordTest` fail without the fix. On real processes, all three actions are marked with the SDK and with the Java client.

**Cost.** The check of two typists at one index stays pending 3 s longer, and so do a freeze, the list of conflicts and the document's later checks.
