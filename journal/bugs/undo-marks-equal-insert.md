# undo-marks-equal-insert: an undo marks new text that equals what another user deleted of its step

**Found by** a model tester on real processes.

Bob deletes Alice's ` the`, and inserts ` the` elsewhere in one edit. Her undo marks it as moved.

**Cause.** An entry does not say where its inserted text came from, so the SDK infers moves from equal text.

**Open.** A cut and its paste have the same entries, and must be marked, so no rule on entries can tell the two apart. It only causes a mark to dismiss.

**Test.** "does not mark new text that equals its user's earlier deletion" in `web/client/test/unit/undo-after-remote-change.test.ts` is expected to fail.
