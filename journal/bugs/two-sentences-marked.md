# two-sentences-marked: two sentences that were typed at one index got a false mark after a short disconnect

A model tester found it in the fix of [api-8](api-8.md), before any release. Another had seen it in 0.3.0 at a round trip of over 2 s.

**Cause.** The check ran while both sentences were unfinished, and only the end of a line was exempt. On a slow link the base also has the beginning of one sentence, so both inserts seemed to be within it.

**Fix.** `BaseCarets` knows where each recent run of typing began. Runs that began at the end of a sentence and are followed by a space are no conflict by their position. Within a line this needs keystrokes, because two whole edits there may each prefix the next sentence.

**Test.** `TwoTypistsTest`, which fails without the fix.

**Directly before a word**, two unfinished sentences cannot be told from `No Each Buyer` at the time of the check, so they are marked. The mark now stores where each insert ends (`SentenceEnds`), and ends once a sentence ends at each. Exempting long inserts was rejected, because `No other Each such Buyer` would stay unmarked. The test is `endsTheMarkOfTypistsBeforeAParagraphWhenBothSentencesAreComplete`.

On a slow link that was not enough: a later original had the fused beginnings in its base, and completed both sentences itself. The check now applies the same test before it marks (`marksNoInsertsThatCompleteTwoFusedBeginnings`).
