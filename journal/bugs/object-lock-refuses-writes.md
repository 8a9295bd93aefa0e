# A bucket with a default Object Lock retention refused every write

**Found** by a reviewer of outside assumptions, on 0.5.0 (assumptions-5), against a mock of that rule.

**Cause.** Such a bucket requires a checksum, and `S3Store` disables the SDK's, which many compatible servers refuse.

**Fix.** Each write has `Content-MD5`.

**Test.** `S3ResponseTest`, and `ObjectStoreTest` against S3Proxy.
