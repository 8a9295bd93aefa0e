# paste-splits-padded-words: a paste stored `N o party` and `1, 500,000`

The fix of [paste-from-web-page](paste-from-web-page.md) caused it, and a model tester found it. Any padding of 3 pt counted as a gap, also that of a drop capital or a search highlight. Floats and equal padding on both sides no longer do.
The same tester found that markup which a source also writes as plain text was pasted raw, by the rule for [PDF viewers](drafting-D13.md). Text that starts and ends with tags is HTML again.

**Tests.** Two in the editor's `paste-sources.test.ts`; both fail without the fix.

**Three smaller finds,** each with a test that failed first:
- Ctrl+Shift+V of the editor's own copy stored `1^(st)`. An ordinal suffix after a digit now has no notation, in the text export too. Other notation stays, because `10⁶` became `106` without it.
- A separate word that a page shifts by 3 px became a superscript. An offset now counts only with a font size, or directly after other text.
- Descendant selectors were ignored. The browser now matches each rule's selector. A model tester then showed that `!important` and `@media screen` must count too, or visible text is dropped.
