# The repair of line formats applied a suggested format directly

A model tester found it in release 0.5.0 (sdk-5). After a concurrent split or join, a line stayed a numbered clause although all suggestions were rejected.

**Cause.** `computeLineFormatRepair` moved the attributes of the scope `line` with their text, but not the `format:ID` mark that made them a suggestion.

**Fix.** The mark moves too. Its changes of a table's or a note's structure stay on their newline, as those attributes do.

**Test.** "keeps a concurrent line format a suggestion…" in `web/client/test/cluster/simulated/resubmission.test.ts`.
