# viewer-reads-text-between-tokens: a returning user received text that was deleted while it had no token

**Found by** a model tester. A resume token never expires, so a user without the history permission resumed by entries across any gap in its access. It could also name any later version as its partial download.

**First fix.** A viewer got a snapshot if an entry before the JWT's `iat` deleted or formatted. Editors were exempt, because their unsaved edits are transformed through every entry. A viewer that accepted no snapshot, as during a move, was refused.

**Fix.** A transformation depends only on lengths. `EntryMask` scans the entries that precede the JWT, and then sends them with placeholders for the characters and links that do not remain at their end. This replaces the first fix, for all roles. A partial download continues only the exact version of its token.

**A wrong guess.** Masking was first rejected because it seemed to need all missed entries in memory for each client. Two passes over the shared entry cache need only the origin of each run of characters. Origins are numbered per author, so concurrent typing still forms long runs. They count toward the user's share.

**Costs and limits.** A client whose JWT covers its first missed entry decodes one page, so a reconnect storm still costs one read per document. Lengths, newlines, authors and other formats stay visible.

**Wordings.** The owner took every version since the resume token for readable, so an editor could declare an edit on a version from between its JWTs, and read that passage in its wording. The token now records its JWT's expiry and the readable versions. After an interruption, the gateway reads the time of the entry from which the client resumes, since the client chooses that number. It then passes two ranges: the versions through that entry, and those from the head on. An edit that names only these is checked exactly, and its author may read its own wording. Any other edit is checked as if everything that was deleted before the return were letters.

| Rejected | Reason |
|---|---|
| Nothing before the new JWT is readable | With short tokens, that is most offline edits. They would lose their own wordings, and the rules that need a rival's neighbors, such as a number and its unit |
| The mask's rule from the resume token's version | It hides what others typed while the user watched |
| Times instead of numbers in the declaration | The detector would need a search of the log for each, or depend on where its window starts |

A token of level 4 has no expiry, so at level 5 it proves only its own version. Level 4 is unchanged: its gateways may be of release 0.4.0, which mask nothing for editors.

**Test.** `MaskedResumeTest`, `InterruptedAccessTest`, `ConflictDisclosureTest`.
