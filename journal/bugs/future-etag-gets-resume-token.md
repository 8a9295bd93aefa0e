# the ETag of a future version got 304 and a resume token

**Found by** a model tester (assumptions-1). The token later revealed deleted text in a wording.

**Cause.** An empty page of the log counted as proof that the tag was current, but it is also empty after any later `seq`.

**Fix.** An empty page states the owner's head, which must equal the tag.

**Test.** `VersionAccessTest.onlyTheCurrentVersionIsNotModified`.
