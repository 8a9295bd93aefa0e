# restore-retains-chance-matches: a restore left fragments such as `Sellercompete withBuyer`

The fix of [api-14](api-14.md) caused it, and a model tester found it. Bob replaced a clause by an unrelated one, and deleted that while Alice restored the first. His deletion cut words and spaces out of the restored clause, which was marked.

**Cause.** The restore retained whatever the two clauses shared. Those characters were still Bob's.

**Fix.** `ChanceMatches` restores a replacement whole if it shares no word, or if both sides have at least four words of their own and no fewer than they share. Untouched text, whole lines and equal runs of 24 characters are always retained.

**Failed attempt.** Replacing every short equal run also covered `500 USD` against `900 USD`, but broke `RestoringEditTest.concurrentDeletionOfUnchangedWordSurvives`: a short revision has the same shape. So the SDK handles an undo after such a restore.

**Test.** `RestoredReplacementTest`, which fails without the fix.
