# operator-1: after a restore, a new replica lost each frozen or marked document

**Found by** a model tester, on real processes of 0.3.0. A new sequencer replayed the retained log in large batches, and stored up to 17 of 48 documents
as absent. Once it was the owner, a `PUT` of a marked document succeeded, and the intact replicas copied the result.

**Cause, fix and test** are those of [storage-1](storage-1.md).
