# a restore left a thread empty, although its user had deleted the text

**Found by** a model tester (check-leaks-3), as a regression of the fix of access-1. It was not released.

**Cause.** A quote counted as unreadable if its deletion was older than the first comment's time. That held for a Word file's local time, and for a comment concurrent with the deletion. A move through declared sources counted as the quote's deletion for ever.

**Fix.** A thread stores the version in which it was started. A restore of a version before the deletion may be compared, and that of the last such version needs no quote. The quote is tracked again once its deleter returns exactly that text. See [thread-activity](../thread-activity.md), also for what is open.

**Test.** `AnchorTrackerTest`: `followsAnInsertAlthoughItsImportedDateIsAhead`, `followsARestoreOfTextThatWasDeletedBeforeItsThreadWasStarted`, `comparesAQuoteAgainOnceItsDeleterHasReturnedIt`, `returnsWithARestoreOfTheVersionBeforeItsDeletion`.
