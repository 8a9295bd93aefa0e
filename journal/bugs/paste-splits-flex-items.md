# paste-splits-flex-items: a paste put a space into `$1,250.50`

**Found by** a model tester, on real processes.

A regression of `9e169b9f`, which separated cells that had fused. Items of an `inline-flex` without a gap gave `$1, 250.50`.

**Cause.** The converter separated all flex items, whatever their styles said.

**Fix.** Since `574cce58`, `html-gaps.ts` separates inline flex items only if a gap, a distribution, a column direction, or an item's size or spacing does so on the page. The clipboard has no coordinates, so for absolutely positioned parts and the items of a block-level flex line neither answer is sure: they stay separated, and the paste has a notice if that splits adjoining text. One spaced or empty item still separates all items of its container, with that notice.

**First attempt.** That commit [joined items that the page spaces](paste-joins-spaced-flex-items.md).

**Test.** `paste-sources.test.ts`: "inline flex items without a gap" and "a space between the parts of".
