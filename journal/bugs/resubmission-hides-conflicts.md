# A suggester's resubmitted edits collided without a mark

A model tester found it in release 0.5.0 (sdk-7). A freeze sealed `mustPay`, a moved clause without its suggested deletion, and a deletion that its author had withdrawn.

**Cause.** The resubmission declared the transformed edits on the current version. Only their first outlines had held what the transformation removed.

**Fix.** Pending edits collect those losses, and the [new declaration](../sdk-resubmission.md#declarations) names them, with the offline flag.

**Test.** "marks a resubmitted change of…" and "marks the resubmitted withdrawal…" in `web/client/test/cluster/simulated/resubmission.test.ts`, after a reconnection and after a reload.

**Cost.** A resubmitted insert beside any concurrent deletion is marked, where the owner would first compare the words.
