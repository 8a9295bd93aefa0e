# drafting-D5: a copy from a redline had no clause numbers or both, and the redline's formats

A model tester found it in release 0.3.0.

**Cause.** The browser copied the redline's markup.

**Fix.** The handler of [drafting-D10](drafting-D10.md) maps the selection to the chosen version, or to the earlier one if it has only deleted words.

**Test.** `web/editor/test/cluster/copying.test.ts`.
