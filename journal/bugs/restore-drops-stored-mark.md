# A restore of other text ended a stored mark

**Found by** a model tester's recorder, before the release. A caller stored a mark, a restore changed another line, and a freeze then succeeded.

**Cause.** A restore ends every dispute that is newer than its version, because that version cannot contain the fault. A stored mark counted as caused when it was stored, but it can be about any older text.

**Fix.** A restore ends only disputes that name an edit. A stored mark stays on whatever the restore keeps of its text.

**Test.** `StoredMarkTest.keepsAMarkThroughTheRestoreOfOtherText`, which failed before.
