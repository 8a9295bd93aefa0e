# lost-format-marks-boilerplate: a new clause was marked because it began like a deleted struck one

**Found by** a model tester, in the fix of [format-lost-with-its-text](format-lost-with-its-text.md). Both clauses began with `Notwithstanding anything to the`.

**Cause.** The mark that awaits a paste stored only 32 characters on each side of the format's start.

**Fix.** It stores 128. The tester's script now finds no mark, on real processes.

**Test.** "does not mark a later clause that only begins like a deleted struck one" in the SDK's `lost-formats.test.ts`.
