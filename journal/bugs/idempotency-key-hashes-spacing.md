# idempotency-key-hashes-spacing: a refused freeze succeeded under the same key with other JSON spacing

**Found by** a model tester, on real processes.

**Cause.** The request key hashed the body's bytes.

**Fix.** It hashes the parsed values, so spacing, field order, escapes and default values do not matter. A canonical form of the JSON was rejected: it parses bodies of up to 64 MiB twice, and misses defaults. Keys differ from those of 0.4.0, so a retry across the upgrade is a new write.

**Test.** `RetriedWriteTest.keepsKeyIfRetrySpellsItsJsonDifferently`.
