# the generation confirmed guesses of the first version and its creator

**Found by** `NoninterferenceTest`, in its first run: two documents that were created with one `Idempotency-Key` had different ETags.

**Cause.** The creation's nonce was a hash of the user, the key and the first 16 KiB of the content.

**Fix.** It is a hash of the key and the URL.

**Test.** `NoninterferenceTest`.
