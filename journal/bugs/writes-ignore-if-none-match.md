# every write ignored `If-None-Match`

**Found by** a model tester who compared the API with RFC 9110 (assumptions-7).

**Cause.** Only the read of a document used the header.

**Fix.** `IfNoneMatch` evaluates it for the writes that the document's ETag describes, and the others refuse it with 400. A read answers `*` with 304, a 304 has no `Content-Length`, and every `GET` answers `HEAD`.

**Test.** `PreconditionTest`, over every route, and `HttpServerTest`.

**Unchanged.** `If-Match` takes one tag, and accepts a weak one, which a compressing proxy makes of the same version.
