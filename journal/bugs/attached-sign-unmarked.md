# attached-sign-unmarked: simultaneous changes to an amount and to its currency symbol merged unmarked

**Found by** a model tester on real processes, and also in release 0.3.0. At a round trip of 160 ms, `$250` became `€250` for one user and `$300` for the other. The result, `€300`, had no mark and could be frozen. So could `-300`, `non-transferable` and `六千万`. The same edits were marked over HTTP and offline.

**Cause.** For simultaneous edits, any word boundary between the two changes separated them, and each sign and ideograph is a word by itself.

**Fix.** In `Junction`, two changed words of the base with no space between them are a conflict if both are replaced, or if one is a sign and either side deletes earlier text. After such a deletion, a sign that is typed or lies between the changes separates nothing. Two typists who only insert are unaffected.

**Tests.** `TimelyWordTest.marksChangesToAWordAndToWhatIsAttachedToIt` and `marksATypedPrefixOfAReplacedWordUnlessASpaceFollows`.
