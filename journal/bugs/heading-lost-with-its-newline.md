# heading-lost-with-its-newline: a new heading was lost, unmarked, under a concurrently pasted revision

**Found by** a model tester; 0.3.0 has it too.

**Cause.** A line's format is a retain of its newline, which vanishes if the other side replaces that newline.

**Fix.** That of [format-lost-with-its-text](format-lost-with-its-text.md), which compares line formats with the inserted newlines.

**Test.** "a replaced heading" and "a moved heading" in the SDK's `lost-formats.test.ts`.
