# A record of 0.5.0 was deleted as "saved by another window", although the log had none of it

A model tester found it on real processes before the release (check-sdk-6). The record inserted `not ` and deleted a clause. A later session had begun with an unrelated suggested sentence.

**Cause.** The test for a resubmission under a random client ID looked for the record's inserted text as a subsequence, at any index. Short text matches most sentences.
The same tester read a related fault: an entry of the derived client ID counted as all of the edits if it had their inserted text, so a copied profile's later deletion vanished unreported.

**Fix.** `suggestions/revisions.ts` compares the entry with the pending edits on their common base. A resubmission under a random ID must have each insert at its index and with its suggestion ID, and each deletion.
An entry of the derived ID that lacks a deletion returns the edits as `partly_saved`.

**Cost.** If a tab of 0.5.0 undid a deletion, resubmitted and crashed, all without a write of its record, the edits are suggested twice.

**Test.** "saves the case … after a later session has suggested its letters" and "returns a deletion that a copied profile's resubmission lacks" in `web/client/test/cluster/simulated/resubmission.test.ts`.
