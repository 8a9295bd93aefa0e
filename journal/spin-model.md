# A Spin model of the fenced log

## Problem

The rules for rollbacks had been added one bug at a time, and a review found that a lost coordinator write during a move lost acknowledged edits, which 100,000 random schedules had not. The commit rule is about to change, and nobody could say what each rule protects.

## Design

One process chooses a node and a step. Entries form a tree and a log is its last entry, so "contains" is one bit test. [The safety page](../docs/contributors/safety.md) has the rules and what is left out.

| Choice | Why, and what it gained |
|---|---|
| No message queues: a request acts at once, and its sender acts on the reply at any later time | Queues were not tried. This covers pauses and lost messages, but not a request that is delayed across its receiver's rollback |
| Any node may know any record that was ever stored | Peers pass records on. It removes a variable per node |
| Pre-votes are a set per record, fixed when it is stored | A promise only rises, so that is the largest possible set. It removes all state of a claim |
| Five nodes, with a move that keeps one replica | By reasoning, the fewest in which two replica sets have disjoint majorities and no witnessed commit exposes it |
| Witnesses only in instances with a sequencer's rollback | The other instances hold without them, which is the stronger statement |
| No fence by an owner; no acknowledgements kept after the last commit; the last record kept for after the loss | Together, 4.3 to 1.0 million states with four records. Not measured singly |

The verifier explores 40,000 to 80,000 states a second, and each further record multiplies them by 10 to 40. So the instances with six or seven records restrict who claims, and to which record the coordinators return.

## What it found

With the rules of `f64c97c3`, and versions compared instead of values, it finds the reviewed loss step for step: the commit "Model the fenced log in Spin" has those rules. It also found five more schedules, each with one rollback:

| Schedule | Fix |
|---|---|
| A resumed owner takes one epoch over twice, after logs of different lengths. No position differs, so the fork is invisible, and the longer, uncommitted log wins | [Different starts of an epoch are forks](bugs/epoch-begins-twice.md) |
| The next replicas vote for a move's abort after its final record is stored, and one claims that record. The coordinators return to the joint one, and the abort is stored with the old votes | A claim of a joint record stays joint. That replaces the promises to nobody |
| After a lost move, a claim with old votes cannot fence. Its own claim then gets votes, because an equal epoch is not a later one | A promise to another owner refuses the vote |
| An owner's cancellation serves and is lost. The owner, which saw no outcome, then finishes the move | Its choice is final both ways |
| A stale owner starts a move and aborts it without votes, which skips an epoch, and so passes the promises of a lost claim and move | Its abort raises the epoch by one |

[The bug's entry](bugs/lost-step-of-move.md) has the tests of the last four. Under the new rules, the unrestricted instance with five records holds in all its 32 million states (10 minutes). Comparing versions then needed six or seven records to lose an entry, not five.
The product also lets a replica vote whose promise names no owner, because it came with fetched entries or from an earlier release. The model has no such promises.

**Every modelled rule is necessary,** so none was deleted. The review guessed that the observations of links are redundant. Those of *peers* are, within these instances: the model has none. A node's report of *itself* is not.
Without it, a takeover that resumes after its read of the witnesses commits over its own earlier commit. The peers' reports also expose an old disk at a start, which the model omits, so they stay.

## Two delegates

One delegate for a whole delegation hid [a loss](bugs/stale-delegate-position.md). `two-delegates` has two, and holds in 490,000 states; without the fix it fails with that schedule. To stay that small, it fixes the in-sync sets and the claimant,
saves the owner only in its first delegation and before any edit, and gives the second delegation only the second delegate. Its first counterexample was the model's: a takeover fenced a delegate that no open delegation named.

## Wrong guesses

- I took equal epoch-start entries after equal logs for the same entry. Two owners of one epoch then looked like one, and the model proved the known bug safe. Requiring it to find that bug exposed this, and at once the second schedule above.
- I modelled a contradiction at any epoch of a log. The product's summaries have checksums only for the last one.
- A replica that refuses to support the final record after an abort vote would also fix the second schedule. But that race happens without any loss, and would stop the shard for good.
- Two counterexamples were the model's: a node knew a lost record of its log's epoch after it had accepted another, and an owner aborted a move after it had learned a later record.
