# Revocations at the owners

Gateways alone enforced revocations, from lists that the coordinators' watches fill. Neither a gateway nor a cell knows that its list is old, so [a stalled gateway](bugs/stalled-gateway-serves-revoked-token.md) and [a cut-off cell](bugs/cut-off-cell-ignores-revocation.md) served revoked tokens. The rejected options were not built.

| Option | Result |
|---|---|
| Check again in the gateway, at transmission and at the answer | Misses a request that is already in a TCP buffer |
| A lease on the list, without which a node refuses everything | Editing would stop with the coordinators, which it does not today |
| `iat` in every edit of a stream | Bytes and two lookups per keystroke |
| **`iat` in every request, and an acknowledgement on the live link** | 8 bytes and two lookups per request. A keystroke costs one `isEmpty()` |

Between sending a revocation and its acknowledgement, an owner answers that user's edits with a request to resend. It follows the revocation on the link, so only a session with a newer token sees it.

A revocation is confirmed once the coordinators and one disk have it, and the owner of every shard enforces it. An owner needs no coordinator for that step. A later owner has reached the coordinators to raise its epoch, and reads the table from them.
A shard without a reachable owner cannot be told from one that is served behind a cut, so the answer is then a failure, which says that the revocation is stored.

Every new field is appended, and release 0.5.0 ignores it, so no feature level is needed. Its sequencers store the revocation again instead of only enforcing it. The guarantee holds once all nodes are upgraded.

**Wrong guess.** The first version chose another sequencer by its shards. The test's cluster has one shard, and had no other.
