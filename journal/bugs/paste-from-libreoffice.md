# paste-from-libreoffice: a paste from LibreOffice lost labels and tabs, and stored a part of a comment

A model tester found it in release 0.3.0. `Schedule 1` became clause 1, a tab became a space, and the text after a `-->` in a comment entered the contract. Hidden text had no notice, and unchanged clause numbers had a false one.

**Cause.** LibreOffice's HTML has no labels, indents its source with the same tabs as the text has, and does not escape comments. Only `mso-hide` counted as hidden text.

**Fix.** The [comparison with the plain text](../paste-comparison.md) supplies each paragraph's label and white space. A comment extends to the last `-->` before the next comment. Footnotes are not in the plain text, so their tabs still collapse. A comment that contains `-->` and then `<!--` parses as two; the text between them is dropped if the plain text lacks it.

**Test.** `web/editor/test/cluster/paste-sources.test.ts`.
