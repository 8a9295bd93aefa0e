# a thread's range confirmed guesses of hidden text, one character at a time

**Found by** two model testers (access-1, features-16). A suggester with `historyFrom` recovered a deleted sentence in 4 s.

**Cause.** A thread could start on any version, and an insert was compared with its quote if the user could read the range's *last* deletion.

**Fix.** The user must be able to read the version before the quote's *first* deletion, and `historyFrom` limits a new thread's version. See [version-access](../version-access.md).

**Test.** `NoninterferenceTest`, `AnchorTrackerTest`.
