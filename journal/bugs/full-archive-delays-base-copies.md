# In a full archive, a takeover listed every segment, and expiry delayed base copies

**Found** by a reviewer of outside assumptions, on 0.5.0 (assumptions-9), by reading: 303 listing pages before the lag fell, and up to 22 minutes for a shard with a gap.

**Cause.** One thread read the whole catalog, ran the expiry and wrote the base copies.

**Fix.** Base copies need only the manifests, and expiry has its own thread. That finding's third part, the 4 s in which a coordinator must copy a database with a full table of revocations, is unchanged: a longer limit also [prolongs a failed election](../coordinator-pre-vote.md).

**Test.** None at that size.
