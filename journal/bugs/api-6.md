# api-6: an ended conflict reopened on unrelated text

A model tester found it in release 0.3.0. After a section with a conflict on `sixty` was deleted, a new clause with that word got the mark and its wordings.

The cause and the fix are those of [api-1](api-1.md). `MarkTableTest.endsAndReopensByText` has the case.
