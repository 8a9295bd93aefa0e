# repair-entry-changes-text: the owner's repair of a choice made wrong text that could be frozen

A model tester found it with real processes. No release had it. Commit `9a7171e5` was an attempt at [api-22](api-22.md) and at [formats that a choice loses](known-choice-reverts-later-changes.md): the owner logged an entry of its own, which deleted the second copy of a wording and carried concurrent formats over to it.

**What showed.** Striking the rejected `1500` struck the chosen `500`. An undone strikethrough stayed. A restore to `10` was discarded against `1010`. Copies that differed only in format counted as equal. Deleting the first copy meanwhile lost the clause. The redline credited the wrong user, a client could take the repair's ID, and a freeze blocked the repair that it waited for. The conformance test also failed, since nobody had sent the entry.

**Cause.** The owner guessed from equal text which edits were choices, and its later entry raced the users' own corrections.

**Fix.** The commit is reverted, because the bugs that it fixed are milder. The owner instead refuses the second choice, and marks a wording that lacks a format.

**Test.** The conformance rule "only valid, sent edits are logged".
