# freeze-precedes-undo-mark: a freeze sealed an undo that had met another user's older change

A model tester found it, also in release 0.3.0. A freeze within a round trip of the undo sealed `400250`.

**Cause.** An undo collides with a change of any age, and only its client knows that. The mark follows the acknowledgement.

**Fix.** From feature level 3 the SDK sends an announcement with such an edit, and a freeze waits 4 s after it. The SDK of 0.3.0 sends none, so the servers announce each of its edits that may be such an undo; see `FreezeWaitTest.waitsForTheMarkOfAnUndo`.

**Test.** `web/client/test/unit/announcements.test.ts`.
