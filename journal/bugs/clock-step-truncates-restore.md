# After a forward step of all clocks, `restore --time` gave an old state and succeeded

**Found** by a tester (check-archive-2). One edit had a time an hour ahead, and the restore omitted all later edits of its shard.

**Cause.** A shard ended at its first record after the target, and no later record was examined.

**Fix.** The restore reads at least another hour of the log. If a later record is dated up to the target, and 5 s or more before the one that ended the shard, it fails and names an earlier time. A record that is also dated before the collected ones is from a backward step, and is ignored.

Continuing the shard instead would be wrong after a backward step, which leaves the same order of times. The affected times are therefore refused, not restored: those from the step's end until the wrong time, or until the next base copy. The latest state is not affected. A step that lasts over an hour can remain undetected.

**Test.** `timeAfterABriefForwardStepIsRefusedIfLaterRecordsPrecedeIt` and `recordFromALongBackwardStepRefusesNoEarlierTime` in `ArchiveFaultTest`.
