# api-2: a deleted word returned without a mark when another user pasted a revision over its clause

A model tester found it in 0.3.0. One user deleted `not`. Another replaced the clause, or the document, by a revision that still had it. The contract could be frozen.

**Cause.** The check compared deltas. A paste deletes the clause and inserts unrelated text, so the passage read as its author wrote it. Only a verbatim insert in another passage counted as the same text.

**Fix.** `WordAlignment` matches the tokens that each side deleted with those that it inserted, wherever they are. A paste in place, an undo and a move are then one case: a copy that lacks the other side's change. The copy of the changed words is marked. If the sentence around them was rewritten, the whole passage is, with both wordings. The context search is gone.

Text that both deleted and nobody has inserted yet awaits a paste (`CutContext`). That now holds for each deletion by itself, also beside another conflict, and for a whole clause that one user cut and the other deleted.

**Test.** `DeletedWordPropertyTest` encodes random changes as keys, pastes, undos and moves, and knows only the texts. It fails at its second seed without the fix, and passed 60,000 seeds with it. `OriginalCheckerTest` has the single cases.

**Rejected.** A longest common subsequence in place: it is quadratic, and misses sentences that a paste reorders. Any shared triple of words as a move: `of this Agreement` would link unrelated clauses. A block counts if it has four words, or a whole sentence of 12 characters, or if the two sentences share half of their words.

**Failed attempts.** A wording for a later paste was first cut from its author's version by offsets, which is wrong if that author also changed the context. Text that moved within one passage was first not treated as moved, and a wording doubled it. The property test found both.
