# Feature levels

## Problem

Receivers ignore appended fields, which made upgrades easy and is wrong for a field that changes meaning: in a model, copies diverged in 28 to 55% of
runs when the continuation flag was merely appended. Stored data had the opposite fault. An edit with an unknown attribute made `DocumentApplier` report
corruption, which takes the replica out of service, and a copy from a peer cannot repair a release.

## The level

- **Senders gate, receivers always accept.** Nodes learn of a rise at different moments. If an owner judged a flag by its own view, it would refuse or
  ignore one from a gateway that had heard first.
- **The level is a field of the cluster's record,** so creation sets it atomically and a sequencer reads it before it writes to its disk. A missing field means 1.
- **One step or two.** A two-step rise (first refuse old nodes, then enable features) closes the window in which an old node starts between the check and the write.
  It needs a second stored number and a half-done state. Instead, each node closes the links that it has accepted from older releases when the level rises. An old
  sequencer then cannot reach a quorum, and an old gateway cannot reach an owner.
- **Closing every link at the rise** would be simpler still, and was rejected without a measurement: it resubscribes every document at once.
- **The link and journal versions are the level.** Release 0.1.0 already refuses any version but 1 in both, so no new check was needed in old code. An idle
  node writes a journal record every half lease, which marks its disk.
- **Gateways** never contact the coordinators. They name their release in their greeting, and sequencers put that in their status.

`scripts/test-upgrade.sh` from 0.1.0 sees the step refused for a sequencer and for a gateway, raises the level under load, and then starts both old binaries again.

## Schema versions

The version is a field of the edit's own log record. A separate record was the first design, but for a creation it would have to follow the content, and a commit
between the two would show an old client a construct that it does not know. No construct has a version above 1 yet, so tests inject the record and the message.

The first version announced it only on the live link. A snapshot travels on the request link and can overtake that message, so it carries the version too.

## Records that a replica cannot interpret

| Option | Why not |
|---|---|
| Report corruption, as before | Every replica of the release fails alike, and the shard's other documents with them |
| Stop applying the shard | The journal grows without bound |
| Skip the record | The document is silently wrong |

The record and the document's later ones are stored under the document's keys, where copies and backups already look. They are stored as received: encoding
a decoded record again would drop appended fields. A deletion still applies, because the text must leave every disk. A gap in the numbers is still corruption,
since it shows that this store has lost a write, and so is a record that names no document.
