# coordinators-lose-revocation: a revoked token worked again after the coordinators lost a write

**Found by** a model, as the rest of [storage-6](storage-6.md). On real processes, the coordinators restarted from earlier directories. After a rolling restart of the other nodes, the revoked token got 200.

**Cause.** Sequencers held the revocation in memory, but never wrote it back. Their watches also ignored later revocations that reused the lost versions of that bucket.

**Fix.** After each new coordinator session, a sequencer resets its watch and reads all buckets. It also reads one per second. Each time, it adopts what is new, and stores again what is missing and under 30 days old. That is always safe, since nothing withdraws a revocation. The same run now ends with 401.

**Tests.** `RevocationRelayTest.storesRevocationAgainAfterCoordinatorsHaveLostIt` and `sendsRevocationThatReusesVersionOfLostWrite`.

**First attempt.** With only the periodic read, a model tester saw new revocations unenforced for over 2 minutes. Its script now finds no accepted token, and `sendsRevocationsWithinHalfASecondAfterRollback` covers it.

**Limit.** A failed write is repeated within about 5 minutes.

**After restarts.** The revocation stayed lost if every sequencer that knew it restarted first. From feature level 4, each keeps the buckets on its disk (`RevocationStore`), and merges them before it sends a gateway the list.
`restoresRevocationsThatCoordinatorsHaveLostDuringPowerLoss` shows it. On real processes, all nodes were killed 11 s after 50 revocations, and the coordinators restarted from earlier directories: 50 tokens are refused, against none before.

Its first version lost the last 10 s; see [revocation-precedes-its-copy](revocation-precedes-its-copy.md).

**Limit.** Below level 4 there is no copy, because a new file format needs that level (no test).

**Cost.** One linearizable read of the coordinators per sequencer and second, in a cluster that has revocations.
