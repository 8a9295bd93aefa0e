# typed-numbers-marked: two typists who each began a number before another got a false mark

It was the remainder of [clause-numbers-at-one-index](clause-numbers-at-one-index.md). On real processes, `10, 75, 250` was marked in 20 of 20 runs.

**Cause.** The first keys equal two prefixes of an amount. The owner marked them at once, and the SDK at the first comma.

**Fix.** The owner treats two prefixes as a [junction](timely-letters-unmarked.md). So does the SDK, if punctuation follows them. `10,75,250` is still marked, and so is `45 60 30 days`.

**Wrong guess.** That the owner was the only cause. Its test passed while real SDKs still marked every run.

**Tests.** `ProvisionalOriginalTest.marksNoListItemsThatTwoTypistsAddBeforeANumber` and `web/client/test/unit/typed-numbers.test.ts` fail without the fix.

Runs with a Backspace were still marked until [corrected-key-marked](corrected-key-marked.md).
