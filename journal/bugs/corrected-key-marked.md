# corrected-key-marked: two typists at one index got a false mark if one corrected a key

A model found it for [numbers](typed-numbers-marked.md), and a model tester for letters, both on real processes. It was a regression of [timely-letters-unmarked](timely-letters-unmarked.md).

| Cause | Fix |
|---|---|
| A Backspace counted as a change to an existing word or number | `BaseCarets` recognizes a correction at its client's caret. It counts as typing, and as no change if it deletes the whole run |
| A wrong first key that the other's space had detached from its word was marked at once | That junction is followed too, and ends with the key's deletion |
| An insert that ended in a space, or lay inside a run, was taken for a prefix or a suffix | Both are excluded |
| Two wrong letters directly after a number counted as two changes to it, as a model found with the property test: 17 of 200 seeds were marked | Letters and spaces outside of its digits follow the rule for words |
| The SDK settled a number while the typist before it was still typing, or had begun first | It waits up to 2 s longer for that typist, and leaves the decision to its junction watcher |
| The SDK took the commit of a dead key or an input method for a replacement, as a second model tester found, also in release 0.3.0 | A replacement of just-typed keys by characters other than ASCII is a correction |

**Also found.** The property test showed the opposite error: `Lessorsship` was unmarked if a wrong first key was retyped, because its deletion had ended the mark. The owner now marks the word in that later version. At first only the SDK did so for digits, because a number's check did not wait for further keys. It now does if either side only inserts, so the owner's mark of such a number comes after 3 s instead of 0.2 s. `TimelyWordTest.marksANumberThatFusesAgainWhenAWrongFirstDigitIsRetyped` and the property test, which now retypes first digits too, fail without that. With clients that report nothing, real processes marked 0 of 3 before, and 3 after.

**Tests.** `TimelyWordTest.marksNoCorrectionBetweenTwoTypedNumbers` and `TimelyTypingPropertyTest` fail without the fix. Of 100 seeds of each of its six kinds without a conflict, 10 to 78 were marked before, and none of 3,000 after.
`typed-numbers.test.ts` and `compositions.test.ts` fail without the SDK's part. In Chromium, none of 18 pairs with dead keys or pinyin was marked; the tester had 16.

**Open.** Since `0bfb2b54`, 4 of 6 pairs of pinyin typists in Chromium are marked again. `findUndisplayedOverlaps` marks a commit beside a withheld replacement, and does not know that this replaced only the other's composition. Exempting every adjacent replacement without ASCII was rejected: it would miss `万` after a number in ideographs that another user replaces. A case of `compositions.test.ts` is expected to fail.
