# pending-edit-before-window: after an owner change, a reverted deletion stayed unmarked

**Found by** seed 1523001149 of `ScheduleTest`, with a replay margin of 0.

Carol inserts a line on version 3, and later deletes a newline on version 5 while that insert is pending. Bob has deleted the text around both and brought it back. A new owner replays from version 5, and leaves the newline unmarked.

**Cause.** The window lacked the screen of the insert, so Carol's later screens were derived from its logged form. Across Bob's deletion, that form does not tell at which end of the deleted text the insert was. Her deletion was read from a wrong screen. The product's margin hid this unless the two screens were over 128 entries apart.

**Fix.** `MissingScreens` records the entries whose screen precedes the window. An edit for which one is pending extends the window to that screen, once. Beyond 100,000 entries, the edit is marked without a check. `PartialEdits` counts that screen too, for an edit that is concurrent with such a deletion or format.

**Not built.** Following the pending edits of those pending edits: for a typist who always has one, the chain reaches the start of the log. The margin and the doubling of the window cover that second level in most cases, but not by construction. A mark alone does not help, because the lost deletion is at an unknown position.

**Test.** `MissingScreensTest`. Three of its four cases fail without the fix, and the fourth bounds the replay in a busy document.

**Cost.** Three `Room` logs of 100 to 300 typists, each with a new owner at a half and at three quarters of it, had the same replayed entries, work units and conflicts as before.
