# guards-11: a wording showed a clause that was deleted before its reader had access

A model tester found it in release 0.3.0, in plain use. A counterparty typed in the line of a deleted note. A late edit of that note then made a conflict, whose wording gave the counterparty the note.

**Cause.** Everyone who had changed the passage was one of the conflict's users, and every user got the wordings.

**Fix.** A mark stores how many of its users may read them: the late author, and those who changed the passage no later than its first deletion. All may if no wording has deleted text. Without that count, in a mark of 0.3.0 or below feature level 4, the first two users may.

A model's review found that the end of a conflict also confirmed a guess at a hidden wording. For a user who may not read it, a wording now ends the conflict only if it is a part of the merged text.

**Tests.** `MarkTableTest.showsNoDeletedTextToAUserWhoArrivedAfterItsDeletion`, `MarkPersistenceTest.confirmsNoGuessAtAnUnreadableWording`.

A [paste of a complete guess](guess-confirms-deleted-conflict.md) was the same kind of leak.
