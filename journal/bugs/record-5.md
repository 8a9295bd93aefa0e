# record-5: the history showed an author's ID instead of the name

**Found by** a model tester, on real processes of 0.3.0. A gateway was killed between a creation's append and its answer, and `/authors` stayed empty. Editors lost their names when sequencers were killed just after their first edit.

**Cause.** The gateway sent the name in a separate request, and ignored its failure.

**Test.** `AuthorNameTest.ownerHasNameOnceEditIsSaved`, and `NamedWriteTest` for the owner.

**Fix.** From feature level 4, a write carries the name. The owner logs it just before an edit or a freeze, so any log that has the write has the name. A creation holds it in its own record, because a name alone would be a key without a document. On a stream, only the first edit of each attempt carries it, and the first after a renewed token has changed it, which the first version of this fix forgot. Retrying the separate request would not survive the gateway's death.

**Cost.** Not measured. A typist adds one record after each resend or failover. An HTTP write needs one request and one commit fewer.
