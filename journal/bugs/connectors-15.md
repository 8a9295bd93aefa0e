# connectors-15: recovering one offline Enter froze the tab for 77 s

A model tester found it in release 0.3.0. Another user's single edit had changed the first and the last line of 15 million characters.

**Cause.** A recovery represented each omitted character as an empty line, and the repair of line formats built objects for every line and character that the entry spanned.

**Fix.** Omitted content is lines of 4,096 characters, and the repair maps an index by a binary search when it needs one.

**Result.** The tester's script measured a longest block of 370 ms, including the open.

**Test.** "recovers an Enter past an entry that spans the document" in `web/client/test/unit/entry-cost.test.ts`.
