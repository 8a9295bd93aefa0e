# Repeated requests whose checks are in the gateway

The owner gives all attempts under an Idempotency-Key one outcome, but only for what reaches it. The gateway decides two things from the document's state before that: whether a base version exists, and whether it is current, which a user without the history permission needs. The rejected options were not built.

| Option | Result |
|---|---|
| Derive the edit from the past version anyway, and let the owner accept only a duplicate | The comparison with a saved edit confirms a guess of hidden text |
| Log the whole answer under the key | Outcomes outlast an erasure, so they must hold no text. It also needs a new feature level |
| **Log the two findings under the key** | Needs no new format |

The owner already logs a permanent refusal under its key. A keyed read of the base therefore keeps `future_seq`. A keyed read of the *next* version is refused exactly while the base is current, so its logged refusal proves that this user could read the base at the first attempt. The two reads have different keys, or a refusal of a future base would later open the version before it. `If-None-Match` on a write uses the same record.

**Cost.** With a key, one more lookup for a base version, and one more commit where that must be current. Marks, dismissals and imports of comments take one more commit. None of it was timed.
