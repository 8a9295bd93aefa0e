# common-phrase-marked: a common word or phrase in an unrelated clause got a false mark

A model tester found it in the fix of [api-2](api-2.md), before any release. Two users deleted `commercially`, and a later paste with that word was marked. Two deleted a clause, and `in accordance with the` was marked in a new one.

**Cause.** The wrong guess that 12 characters, or four words, do not recur by chance. In contracts they do.

**Fix.** Text without context awaits a paste only if it has 32 characters or is a sentence of more than three words. A match of under eight words between dissimilar sentences counts only if it contains the other side's whole change and three words on one side, as in 0.3.0, and it neither offers nor withholds a wording. A first fix lacked the condition on context, and offered to delete the `not` of `shall not be unreasonably` from an unrelated clause.

[unrecognized-move](unrecognized-move.md) later removed the condition on context.

**Test.** `CommonPhraseTest`, which fails without the fix.

**Rejected.** Ignoring such matches altogether: a `not` that is deleted from a phrase would return unmarked if the phrase moves into a new sentence.
