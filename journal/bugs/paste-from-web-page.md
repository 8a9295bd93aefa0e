# paste-from-web-page: a paste from a web page changed numbers without a notice

A model tester found it in release 0.3.0. `1.1`, a gap set with `padding-left`, `100 shares at $25` and a note's mark raised with `position: relative` were stored as `1.1100 shares at $251`. Items 3 and 4 of a list became clauses 1 and 2, or bullets in Firefox.

**Cause.** The converter read neither horizontal spacing nor offsets. For a part of a list, Chromium writes a bare `<ol>` and Firefox bare `<li>` elements, and the plain text has no numbers either.

**Fix.** A gap between words becomes a space, and an offset a script. The numbers cannot be recovered, so a paste that begins in such a list has a notice, even if the copy began at item 1.

**Test.** `web/editor/test/cluster/paste-sources.test.ts`.

**Still open.** A field changed from 100 to 500 is pasted as 100, now with a notice. Both browsers copy `value="100"`; only Chromium's plain text has the 500, and reading it from there was not attempted. Firefox copies no strikethrough that comes from a style sheet. One test, marked as expected to fail, shows both.
