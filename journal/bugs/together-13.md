# together-13: no wordings were offered if an author's last key, however old, was a Backspace

A model tester found it in release 0.3.0, in two browsers.

**Cause.** `BaseCarets` took any later change at a user's last caret for the rest of an unfinished word, whatever the time between them.

**Fix.** A caret expires if the first entry after the base is logged over 4 s after it.

**Test.** `MarkTableTest.offersWordingsIfTheAuthorsLastBackspaceIsOld`.

The editor's `concurrent-drafting.test.ts` has the case in two browser windows.
