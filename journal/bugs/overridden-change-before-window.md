# overridden-change-before-window: after an owner change, text returned unmarked without a concurrent format

**Found by** seed 1500016169 of `ScheduleTest`, with a replay margin of 0.

Carol's format is logged empty, because a concurrent entry has made the same change. The owner changes. Bob, who has not seen Carol's entry, deletes the text and undoes that. It returns without a mark.

**Cause.** The new window had Carol's entry but not her screen, so it had only the empty logged form. The product's margin hid this unless that screen was over 128 entries older. A deletion that was logged empty had the same fault.

**Fix.** `PartialEdits` records the entries that may have lost a deletion or a format, and that name it in a version before the window. An edit that is concurrent with one extends the window to that version, once. The replayed entries are not concurrent with the edit, so they cause no further replay. Beyond the limit (20,000 entries, or 100,000 for an edit with references), the text that the edit deletes or brings back is disputed without a check.

**Not built.** That dispute alone, without a replay: it would mark every concurrent move or undo in the document. A replay for every concurrent entry: an ordinary key loses nothing.

**Test.** `PartialEditsTest`, with the product's margin. Four of its five cases fail without the fix, and the fifth checks that other text stays unmarked.

**Cost.** Three `Room` logs of 100 to 300 typists, each with a new owner at a half and at three quarters of it, had the same replayed entries, work units and conflicts as before. Those logs have no formats.
