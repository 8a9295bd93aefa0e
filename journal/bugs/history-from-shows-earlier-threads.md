# `historyFrom` showed comments on hidden text, and when the document was created

**Found by** a model that read the journal and the limits (JS2).

**Cause.** Threads had no relation to the token's first version, and a time before the creation got 404 instead of 403.

**Fix.** A shared thread whose text was gone by `historyFrom` is omitted from lists, exports, streams and changes. See [version-access](../version-access.md). It also says what stays visible.

**Test.** `NoninterferenceTest`, `VersionAccessTest`.
