# A suggester's marks stopped a document, and other tenants' typing

A model tester found both in 0.5.0. One edit of 92 kB stopped its document for over 45 s (access-9), and edits of 24 kB ran for seconds on the owner's event loop (access-14).

**Cause.** `SuggesterRules` parsed all marks again for each run, and compared them in quadratic time. `EditPreparation` added the edit's bytes to the number of runs, although the two multiply. The limit on formatting was checked last.

**Fix.** See [metered edits](../metered-edits.md). The rules are linear, the work is charged as it is done, and an edit is refused as soon as its results exceed the limit. After a costly edit, other users' queued edits go first, and an HTTP edit whose caller has left is not prepared.

**Test.** `EditGrowthTest`.
