# repair-leaves-upload-index: a repaired replica had a wrong list of unfinished uploads

**Found by** simulator seed 56509, in a model's search. No release had it.

**Cause.** A replica under repair skipped all effects of an unreadable document's records, including those on the shard's `UploadIndex`. The repair replaced only the document.
An abandoned upload would then never expire while that replica owned the shard, and a finished one stayed listed.

**Fix.** `DocumentApplier` updates the index from those records alone.

**Test.** `DamagedUploadTest`.
