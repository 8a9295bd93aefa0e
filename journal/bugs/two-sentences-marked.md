# two-sentences-marked: two sentences that were typed at one index got a false mark after a short disconnect

A model tester found it in the fix of [api-8](api-8.md), before any release. Another had seen it in 0.3.0 at a round trip of over 2 s.

**Cause.** The check ran while both sentences were unfinished, and only the end of a line was exempt. On a slow link the base also has the beginning of one sentence, so both inserts seemed to be within it.

**Fix.** `BaseCarets` knows where each recent run of typing began. Runs that began at the end of a sentence and are followed by a space are no conflict by their position. Within a line this needs keystrokes, because two whole edits there may each prefix the next sentence.

**Test.** `TwoTypistsTest`, which fails without the fix.

**Still open.** Two unfinished sentences directly before a word are marked, and the mark stays when they are complete. At the time of the check they cannot be told from `No Each Buyer`. The mark would have to end later, by its sentences. The test has this case as an expected failure.
