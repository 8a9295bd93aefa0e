# paste-fuses-laid-out-numbers: a paste moved a field's value, fused numbers or dropped visible text

A model tester found these with the real clipboard. The first was a regression of [paste-from-web-page](paste-from-web-page.md).

**Causes.** A value that equals the text after its field was taken for that text. The converter ignored flex items, CSS table cells, floats, absolute positions and some `vertical-align` values, so `10` and `500` became `10500`.
It also took `hidden` and `visibility: hidden` as final, and put a `style` attribute above an important rule.

**Fix.** Fields are aligned with the plain text from both ends, and keep their initial values unless both agree. The other layouts give a space or a superscript, and the three styles cascade as in CSS.

**Test.** "a page with" in the editor's `paste-sources.test.ts`; all ten cases fail without the fix.

**No fix is possible** for the strikethrough of an element around the whole copy, of which the clipboard has no trace. Nor does it have a page's important rule. The plain text shows that text,
but LibreOffice's also has text that is really hidden, so it is omitted with a notice. Both have tests that are expected to fail.
