# paste-loses-references: a paste lost section references, or changed meaning or numbers without a notice

**Found by** a model tester, with real clipboards. [The comparison of words and numbers](../paste-comparison.md) has the design.

| What showed | Cause | Fix |
|---|---|---|
| "set forth in Section ." from LibreOffice | Its HTML omits cross-references to numbered paragraphs | They are taken from the plain text |
| A tracked deletion from LibreOffice arrived accepted | Neither its HTML, its plain text nor its RTF has a trace | A notice on each paste from it |
| Struck text and `10⁶` from a PDF became live text and `106` | Viewers copy only characters | A notice |
| Each line of a PDF became a clause | Viewers end each displayed line | Wrapped lines are joined |
| A pasted heading renumbered the later clauses | Only the pasted clauses were compared | The existing ones are too |
| A cut and paste in place changed the next clause's level | The cut joined two lines, and the paste gave both the first one's format | A paste at the unchanged join restores the second format |
| A copied title became a new clause after "as set out in " | Only body text was a phrase there | Any line is one in an unfinished sentence |
| Ctrl+Shift+V doubled clause numbers | The text's own numbers followed computed ones | Such lines are unnumbered |

**Tests.** `word-comparison.test.ts`, `plain-lines.test.ts`, `renumbering.test.ts`, `whole-lines.test.ts`, `pasted-words.test.ts` and `paste-sources.test.ts`.
