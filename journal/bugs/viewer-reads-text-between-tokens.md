# viewer-reads-text-between-tokens: a returning user received text that was deleted while it had no token

**Found by** a model tester. A resume token never expires, so a user without the history permission resumed by entries across any gap in its access. It could also name any later version as its partial download.

**First fix.** A viewer got a snapshot if an entry before the JWT's `iat` deleted or formatted. Editors were exempt, because their unsaved edits are transformed through every entry. A viewer that accepted no snapshot, as during a move, was refused.

**Fix.** A transformation depends only on lengths. `EntryMask` scans the entries that precede the JWT, and then sends them with placeholders for the characters and links that do not remain at their end. This replaces the first fix, for all roles. A partial download continues only the exact version of its token.

**A wrong guess.** Masking was first rejected because it seemed to need all missed entries in memory for each client. Two passes over the shared entry cache need only the origin of each run of characters. Origins are numbered per author, so concurrent typing still forms long runs. They count toward the user's share.

**Costs and limits.** A client whose JWT covers its first missed entry decodes one page, so a reconnect storm still costs one read per document. Lengths, newlines, authors and other formats stay visible. The owner still takes every version since the resume token for readable when it builds a conflict's wording. Closing that needs an expiry in the resume token, and a range of readable versions in the stored edit.

**Test.** `MaskedResumeTest`.
