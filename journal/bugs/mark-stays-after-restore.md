# mark-stays-after-restore: correct text stays marked after a restore

A model tester saw it with a mark that a closed tab had stored. **It is open.** A mark that is sent at once gives the same result: `24 24 months` is marked, a restore makes it `24 months`, and that stays marked.

**Cause** (from reading). The owner ends a mark without wordings only when none of its text is left, and a restore changes only what differs. No fix was attempted.

**Test.** "the mark of an undo ends when a restore" in `web/client/test/cluster/reverted-marks.test.ts` is expected to fail.
