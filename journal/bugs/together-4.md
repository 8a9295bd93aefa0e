# together-4: two different choices of wording ended a conflict silently

A model tester found it in release 0.3.0. Alice chose `shall` while Bob chose `shall not`, and the result was `shall not` without a conflict. Likewise, her choice of `500` silently won over his Backspaces that left `300`.

**Cause.** The first case is [clients-1](clients-1.md). In the second, the merged text is what one user wrote, so no check of that text can see the disagreement.

**Fix.** `PendingChoices` follows the conflict's range in the stored version. If another user's entries leave other text than the chosen one there, the choice is marked when it is saved.

**Test.** "a choice of wording" in `web/client/test/unit/restored-text.test.ts`.

**Limit.** A stored record does not say that an edit is a choice. One that is recovered from a closed tab is checked by the owner like any other edit.

The editor's `concurrent-drafting.test.ts` has the case in two browser windows.
