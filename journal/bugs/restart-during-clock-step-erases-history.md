# An archiver that started during a forward step of all clocks deleted the history

**Found** by a tester of [the earlier fix](archiver-clock-step-erases-history.md) (check-archive-4), with clocks that were 30 days ahead for 33 s.

**Cause.** The readings that confirm the time are in memory, so a new process trusted its first one.

**Fix.** A process deletes nothing until its readings span an hour, or the retention if that is shorter. The head's time is no evidence, since it may be from the step too. Passes still run and report damage. If archivers never run for an hour, nothing expires, and the overdue erasure raises the alert.

**Test.** `ArchiveFaultTest.archiverThatStartsDuringAForwardStepErasesNothing`.
