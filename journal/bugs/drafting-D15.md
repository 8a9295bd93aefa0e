# drafting-D15: formatting all of a long contract froze the tab

A model tester found it in release 0.3.0.

**Cause.** A format took one ProseMirror step per line, locally, in other users' tabs and in an undo. Applying and converting a step are each linear in the number of lines.

**Fix.** All formats of an edit are one step, built in one pass over the lines. The test counts steps.

**Test.** `web/editor/test/unit/conversion.test.ts`. `long-document.test.ts` has the case in two browser windows, and checks its result but not its time.

**Measured.** With the fix, justifying 1,000, 3,000 and 9,000 unformatted paragraphs of about 110 characters took 0.6, 1.6 and 4.7 s in Chromium (one run, at a load average above 100). The tester had 1.8, 6 and 38 s for clauses with bold words. Select All is unchanged, and took 1 s for the 9,000 paragraphs. A remote edit still takes one step per separate insert or deletion.
