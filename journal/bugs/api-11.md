# api-11: after a restore, each wording of a conflict saved text that nobody wrote

A model tester found it in release 0.3.0. A word was changed in a deleted clause, and a third user restored the clause around it. The wordings still held the whole clause, or nothing.

**Cause.** An insert next to a passage withdrew its wordings only if one of their authors made it.

**Fix.** If a wording has more words than the passage, anyone's insert next to it, or revision around it, withholds them. See [known-choice-reverts-later-changes](known-choice-reverts-later-changes.md).

**Test.** `MarkPersistenceTest.offersNoDeletedClauseOnceItsWordsMayBeBack`.
