# undo-misses-copied-text: an undo did nothing, unmarked, after a copy of its text had replaced the original

**Found by** a model tester, on real processes, in the fix of [undo-misses-revised-text](undo-misses-revised-text.md).

Bob pastes a copy of Alice's clause and deletes the original. Her undo missed it if he had cut that clause earlier, pasted other text in between, or moved the copy afterwards.

**Cause.** Only his last paste was compared, and only at the undo. A cut also hid every later paste of its text.

**Fix.** The last eight pastes are compared when an original is deleted, and the copy is then followed like moved text. A cut hides only its first paste.

**Failed attempt.** Following the copy for good marked equal phrases, as the property test showed. That now ends if the original is inserted again.

**Test.** The cases on copied typing in `web/client/test/unit/undo-after-remote-change.test.ts`, which fail without the fix. The tester's cases were repeated on a cluster.
