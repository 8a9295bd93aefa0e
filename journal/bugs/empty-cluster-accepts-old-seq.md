# empty-cluster-accepts-old-seq: an HTTP caller changed other content than it had read

**Found by** reading [the design of generations](../generations.md). A lost cluster is replaced by an empty one without a restore, and a document is created again under
its ID. A caller that holds a `seq` of the lost document, and omits `?generation=`, can edit, name or freeze the new one.

**No compatible fix exists.** The new cluster has no state from the lost one, and the request has the same bytes as that of a caller who has just read the new document.
To refuse one is to refuse both, which breaks every program that follows the documentation of 0.3.0. Callers that pass the generation, and both clients, are refused.

**Test.** `GenerationTest.holderOfLostDocumentCannotChangeItsSuccessorInAnEmptyCluster` is expected to fail.
