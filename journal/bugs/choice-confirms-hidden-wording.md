# choice-confirms-hidden-wording: an editor without the history permission recovered deleted text by choosing guesses

**Found by** a model tester on real processes; 0.3.0 has it too. An edit on an unproven base kept one deleted character, so its hidden wording had it. The editor then replaced the passage by a guess, and only the right one ended the conflict. Seven digits took 43 guesses.

**Cause.** `Mark.describeCut` and `reopenInPlace` compared an edit with wordings that its user may not read. A conflict allowed one guess, but that editor could create any number of conflicts.

**Fix.** A mark of an unproven base has placeholders for the text of its reporter's wording, in every rule that compares it. Those two rules use only the wordings that the edit's user may read. The tester's script now recovers nothing.

**Test.** `HiddenWordingTest` compares histories that differ only in the hidden character, and fails at its first seed without the fix.

**Cost.** If a wording contains the merged text, and a user who may not read it replaces the passage by it, the conflict stays open without wordings. Below feature level 4, that holds for every user's choice of the hidden wording of an unproven base.
