# paste-splits-at-word-break: `12<wbr>50` in an inline flex element was pasted as `12 50`

**Found by** a model tester, on real processes. A regression of `937fcfb3`.

**Cause.** `hasItemGaps` took every empty child for an icon.

**Fix.** Since `f82f304b`, a `<wbr>` is exempt. An empty anchor still gives a space, with a notice, because a style sheet that the clipboard lacks can display it as an icon.

**Test.** `paste-sources.test.ts`: "are joined with a notice".
