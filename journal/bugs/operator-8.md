# operator-8: `GET /authors` answered 200 for a deleted or absent document

**Found by** a model tester, on real processes of 0.3.0 at feature level 2.

**Cause.** Below level 3 the gateway answered an empty page without asking the owner, which might not know the request.

**Fix.** It asks for the document's placement, which every release answers, and passes on a failure.

**Test.** `StoredFormatTest.opensClusterOfFormatVersion1`.
