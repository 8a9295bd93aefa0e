# Servers run only from feature level 4

**Problem.** A cluster could run at any of five levels, so servers had about 30 checks and 23 optional fields for peers of releases 0.1.0 to 0.3.0. The lines were few, but every one was a state to test.
Worse, most unit tests ran at level 1, because a fixture started there. Two tests of fair shares passed only at that level.

**Decision.** A sequencer that reads a lower level raises it to 4 before it reads its disk, unless the cluster is running. Readers of stored data stay, and so do the levels that clients negotiate.

| How does a node know that the cluster is stopped? | Verdict |
|---|---|
| An operator's flag or command | An upgrade step that can be forgotten, and the command would need running coordinators |
| The releases in the stored statuses | They outlive their nodes, so a stopped cluster looks like a running one |
| Ask each peer over a link | The link protocol of every old release would have to stay |
| **No status changes within 5 s** | Chosen. Every release writes one each 2 s, and this one writes none below level 4 |

A sequencer that runs but cannot reach the coordinators is missed. That costs its availability and no edit: after the rise it gets no link, and it exits when it sees the level, as after `raise-level`.

A coordinator makes the same check, because it is the first node of a rolling upgrade, but never raises the level. After a restart of all coordinators, running sequencers can take over 5 s to report, and the rise cannot be undone.

The resume key needs the credentials, which a sequencer's migration does not have. Gateways sign with their own secret until `raise-level` stores one.

## What remained

A later search compared every method of the compiled classes, and every export of the TypeScript sources, with its callers.

- **Deleted, for old servers:** three fallbacks in the editor's freeze dialog, and the ignored options `--poll-interval` and `--commit-tick`.
- **Deleted, without a caller:** `TextSearch`, `Document.estimateRewrittenBytes`, `MarkChanges.fromConflicts` and five smaller members, mostly of the replaced detector.
- **Kept:** defaults of stored records, which a stopped cluster of any release has. `Originals` and `PUT` of a mark, which release 0.4.0 and its SDK use at level 4. The clients' limit of five routes. The load generator's support of old releases, which it measures.

A search for repeated lines found the message codecs, whose layouts are independent, constructors' parameters, and setups of tests.
