# paste-joins-spaced-flex-items: the flex items `10` and `500` were pasted as `10500`, without a notice

**Found by** a model tester, on real processes, after the fix of [paste-splits-flex-items](paste-splits-flex-items.md).

The items had `margin-inline`, `padding-inline`, a nested element's padding, or an icon between them.

**Cause.** `hasSpacing` read only the physical margins and paddings of the items themselves, and joined items got no notice.

**Fix.** Since `937fcfb3` those items are separated, and every guess has the notice, whichever way it goes. Items that only a `::before` separates are joined, with that notice.

**Test.** `paste-sources.test.ts`: "a space between the parts of" and "are joined with a notice".
