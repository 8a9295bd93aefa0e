# unrecognized-move: a short or heavily revised move brought back a deleted word unmarked

A model noted it as a limit of the fix of [api-2](api-2.md). One user deletes a word. Another concurrently moves that word alone, or moves and rewrites its sentence.

**Cause.** A moved word under 12 characters, or a moved sentence that kept under half of its words and no long block, counted as a deletion and new text.

**Fix.** Where both sides deleted the same words and no move accounts for them, `WordAlignment.findPossibleCopy` looks for all of those words in that side's other inserts. It marks the likeliest occurrence, without wordings, if it is a whole insert or its sentence shares another word with theirs. This replaces the rule of three equal words on one side. On an unproven base, a short move is recognized by its length alone.

**Two promises cannot both hold.** A rewritten move can share less with its source (`not liable`) than an unrelated clause does (`shall not be unreasonably`, see [common-phrase-marked](common-phrase-marked.md)), and both are the same deltas. So either a deleted `not` can return unmarked, or an unrelated one can be marked. The safer promise stays.

**Cost.** One false mark where a user deletes or replaces a word in a clause that another deletes, while that other user writes the word in a sentence with one more word in common. It offers no wording, so no choice changes the unrelated clause.

A model tester measured it with real clauses: 21 of 60 such histories got a mark, often on `the` or `to`, and a replace-all against a replaced section got 18 instead of 4. On an unproven base every added comma matched a deleted letter; such an insert now needs a letter or a digit.

**Tests.** `OriginalCheckerTest.marksADeletedWordThatAShortMoveReinserts` and `marksADeletedWordThatAHeavilyRevisedMoveReinserts`, which were expected failures, and `CommonPhraseTest`.

## Function words

A word in a wholly rewritten sentence was still unmarked, while `the` and `to` caused most false marks. A deleted word is now marked in any new text of the other side. One of 27 English function words needs an equal neighbor that is none, or a sentence that shares a quarter of its other words, and at least two. Function words alone no longer make two sentences similar either.

A model measured it on real processes, with 300 histories for each row, from four public contracts. The rewrites are synthetic: each other word is kept with the given probability.

| New text | Marked before | Marked now | Now, of deleted words that are no function words |
|---|---|---|---|
| Another paragraph of the same contract | 88 | 40 | 23 of 188 |
| A paragraph of another contract | 76 | 15 | 10 of 180 |
| A rewrite that keeps no other word | 0 | 180 | 180 of 180 |
| A rewrite that keeps 15% | 282 | 239 | 186 of 186 |
| A rewrite that keeps 30% | 299 | 280 | 186 of 186 |

**Rejected.** Requiring that similarity for every word but negations. In a prototype it left 0.5 to 4.5% false marks, but missed 30% of the rewrites that keep 30%.

[common-word-marks-unrelated-clause](common-word-marks-unrelated-clause.md) replaced this rule.
