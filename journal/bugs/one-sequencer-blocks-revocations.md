# one sequencer without the coordinators made HTTP revocations fail

**Found by** a model tester on real processes (record-2-3): 16 of 16 attempts failed.

**Cause.** A revocation went to the owner of its document's shard, and to another only after `internal_error`.

**Fix.** `RevocationClient` tries each responsive sequencer after any 5xx, for 10 s, whether it owns a shard or not. The cut-off owner then enforces the revocation without the coordinators.

**Test.** `RevocationFaultTest.sequencerWithoutCoordinatorsNeitherBlocksNorMissesRevocation`.
