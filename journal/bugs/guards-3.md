# guards-3: an editor without the history permission recovered deleted text by guessing

A model tester found it in 0.3.0, and read `USD6411655` with 109 guesses. It typed a guess, posted an edit on an old `baseSeq`, and listed the conflicts. There was none exactly if the guess was right.

**Cause.** On an unproven base only the wordings were hidden. Whether a mark existed, and its range, depended on the deleted text.

**Fix.** The check runs on a base in which each character that others deleted is a placeholder (`HiddenText`), so no decision can depend on it. Only the content of wordings comes from the real base. Because the check then cannot recognize a word that returns, it marks every insert that may be one. It stores no mark that awaits a paste of hidden text, and marks the cut at once instead.

**Test.** `HiddenTextPropertyTest` compares two histories that differ only in deleted characters, and fails at its first seed without the fix. `DeletedWordPropertyTest` shows that no returned word goes unmarked on such a base.

**Two promises.** "No conflict if the result is what one user wrote" compares the result with that user's version, which includes the deleted text. Any answer that keeps it is the oracle of this bug. Confidentiality is kept. Positions and lengths stay observable, since a transformed edit shows them.

**Rejected.** Hiding the mark from that user alone: a second token would show it. A letter as the placeholder: the hidden range would be one word, which widens every change in it.

**Cost.** A backend with neither the history permission nor `resumeToken` gets more marks, where it and another user delete the same text.
