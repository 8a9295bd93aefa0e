# common-word-marks-unrelated-clause: a deleted `shall`, `any` or `not` is marked in a clause that shares nothing else

**Found by** a model tester on real processes, in the second fix of [unrecognized-move](unrecognized-move.md). That fix also missed half of the function words that a heavy rewrite brought back.

**Cause.** It marked every word but 27 function words in any new text, and those 27 only in a similar sentence.

**Fix of the missed marks.** A function word is marked if it is inserted alone, has an equal neighbor, or its sentence shares any other word. Words are compared by their first five letters, in any case. Every other word is marked in any new text, as before.

A model measured it on real processes, with the histories of [unrecognized-move](unrecognized-move.md). Each cell has the marked histories before and after. The nine modal words are such as `shall`, `any` and `not`.

| New text | Function word | Modal word | Other word |
|---|---|---|---|
| Another paragraph of the same contract | 17, 68 of 112 | 5, 5 of 18 | 18, 18 of 170 |
| A paragraph of another contract | 5, 67 of 120 | 3, 3 of 17 | 7, 7 of 163 |
| A rewrite that keeps no other word | 0, 35 of 120 | 12, 12 of 12 | 168, 168 of 168 |
| A rewrite that keeps 15% | 53, 108 of 114 | 16, 16 of 16 | 170, 170 of 170 |
| A rewrite that keeps 30% | 94, 113 of 114 | 18, 18 of 18 | 168, 168 of 168 |

**Cost.** The first two rows are false marks, which are more frequent again, because a missed mark is worse. A model tester got one in 36 of 36 unrelated clauses that had the deleted word, and none with 0.3.0.

**Failed attempt.** Treating modal words like function words passed the tester's three cases. It removed no false mark in the table, and marked 1 of 12 total rewrites instead of 12, so it was undone.

**Rejected.** Requiring a shared word that is no function word. In a prototype with 1,000 histories for each row, it reduced the false marks on modal words from 32% to 25%, and missed 13% of the rewrites that keep 15%.

**Test.** `CommonPhraseTest.marksADeletedWordInARewrite`, whose case with `and` fails without the fix.

**Open, and no comparison of words can fix it.** After `Tax is not included.`, the rewrite `Our prices do not cover VAT.` and the unrelated `Audits must not disrupt production.` differ only in meaning. Both are marked, so `marksNoWordInASentenceThatSharesNoOther`, `marksNoWordInASentenceThatSharesOnlyModalWords` and `marksNoWordInAnUnrelatedSentenceThatSharesAnother` are expected to fail. For a function word neither is marked, so `marksADeletedFunctionWordInAWhollyRewrittenSentence` is expected to fail.
