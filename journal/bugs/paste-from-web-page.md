# paste-from-web-page: a paste from a web page changed numbers without a notice

A model tester found it in release 0.3.0. `1.1`, a gap set with `padding-left`, `100 shares at $25` and a note's mark raised with `position: relative` were stored as `1.1100 shares at $251`. Items 3 and 4 of a list became clauses 1 and 2, or bullets in Firefox.

**Cause.** The converter read neither horizontal spacing nor offsets. For a part of a list, Chromium writes a bare `<ol>` and Firefox bare `<li>` elements, and the plain text has no numbers either.

**Fix.** A gap between words becomes a space, and an offset a script. The numbers cannot be recovered, so a paste that begins in such a list has a notice, even if the copy began at item 1.

**Test.** `web/editor/test/cluster/paste-sources.test.ts`.

**Form fields.** A field changed from 100 to 500 was pasted as 100, and Chromium's `<textarea>` as nothing. Chromium's plain text has each displayed value on its own lines, so `form-fields.ts` takes it from there when all other text matches. Its first version gave all values of adjacent fields to the first, also across table cells, pasted placeholders and dropped the notice; a model tester found that.

**No fix is possible** where two different displays give the same clipboard. Measured, with every type that a paste event offers: items 1 to 2 and items 2 to 3 of a list, in both browsers; a changed check box, in both; a changed field and a style sheet's strikethrough, in Firefox. All but the last have a notice. Two tests are marked as expected to fail.
