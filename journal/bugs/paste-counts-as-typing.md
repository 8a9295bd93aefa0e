# Another typist's space beside a pasted word was unmarked

The [random schedules](../sdk-schedules.md) found it before the release. It was first fixed only for pastes of several words.

**Cause.** Online typists at one index write the spaces between their words. A paste after its user's keys, or over them, has the same entry as keys that were composed before they were sent. The SDK guessed from the text, and an input method gives the same call as a paste of one word. The Java client did not guess at all.

**Fix.** `submit` has the option `isKeystroke`. By default, an insert of more than one character is none. The editor passes false for a paste or a drop, also of one letter, and true within a composition. The Java client applies the default.
Any other edit than a keystroke declares the offline flag, which affects only edits that the owner would take for typing. No format changes, and the search for several words is deleted.

| Option | Verdict |
|---|---|
| An option that marks a paste | Not built. An application that omits it would keep the bug |
| A flag of its own | Not built. The byte of flags is full, and the owner would treat both alike |
| True for every change of the DOM | Not built. A virtual keyboard pastes that way. An autocorrection therefore counts as a paste, which can only add a mark |

**Tests.** `typing.test.ts` and `DeclarationTest` have scripted cases. The SDK's oracle no longer takes one pasted letter, or a paste over its user's keys, for typing, and its users have the action `typeAndPaste`.
With those, 12,000 new schedules from seed 1450000001 had no miss, 3,072 of them with a failover.
