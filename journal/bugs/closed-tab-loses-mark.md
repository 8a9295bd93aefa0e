# closed-tab-loses-mark: an offline undo doubled text, and its mark was lost with the tab

A model found it by reading the SDK, and a unit test showed it. Release 0.3.0 has the same code.

**Cause.** A mark was only in memory until its edit was saved and its request answered. The owner does not find such a conflict, because the undo is not concurrent with the other user's edit.

**Fix.** The stored record holds the collisions of pending edits, and the marks whose requests have no answer. A recovery moves the collisions past the missed entries, and the open document sends them.
A collision gets its ID when it is found, so a record that is recovered twice cannot bring back a dismissed mark.

**Test.** "is marked by the tab that recovers" in `web/client/test/unit/restored-text.test.ts`.

**Cost.** Two further writes of the record for each mark. The SDK of 0.3.0 recovers such a record without its marks.
