# refused opens, resumes and requests had no audit record

**Found by** a model tester on real processes (access-6).

**Cause.** `HttpApi` refused a head before it authenticated, an oversized body never reached the call, and a session recorded only a success or a refused token.

**Fix.** Each request with a valid token has one `AuditRecord`, which its first outcome finishes. It holds no unknown path or parameter, because that may be a token. A session records its open in `fail` too.

**Test.** `AuditRecordTest`, over every route, and `BackendClusterTest`.
