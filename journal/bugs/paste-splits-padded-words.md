# paste-splits-padded-words: a paste stored `N o party` and `1, 500,000`

The fix of [paste-from-web-page](paste-from-web-page.md) caused it, and a model tester found it. Any padding of 3 pt counted as a gap, also that of a drop capital or a search highlight. Floats and equal padding on both sides no longer do.
The same tester found that markup which a source also writes as plain text was pasted raw, by the rule for [PDF viewers](drafting-D13.md). Text that starts and ends with tags is HTML again.

**Tests.** Two in the editor's `paste-sources.test.ts`; both fail without the fix.

**Open.** Ctrl+Shift+V of the editor's own copy stores the plain text's notation, such as `1^(st)`; that stays, because `10⁶` became `106` before. A span that is shifted up by 3 px becomes a superscript, and a style sheet's descendant selectors are ignored.
