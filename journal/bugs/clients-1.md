# clients-1: a pending undo turned another user's saved `500 USD` into `00 USD`

A model tester found it in release 0.3.0. Alice undid her deletion of `within 5`. While that was pending, Bob typed `500 USD ` there, and Alice's SDK deleted his `5`.

**Cause.** To restore text once when two users undo one deletion, the SDK took any insert that was a whole word of the restored text, or contained it, for a second
restoration. One keystroke can be such a word. If it matched the last word, the SDK deleted the other user's text.

**Fix.** One predicate, `restoresText`, serves pending undos and later ones: the other text must be equal, or be a version's restore that contains it. Only the SDK's own text is
ever omitted. Otherwise both stay, and a pending undo is marked if they have a word in common. Equal text can still be chance, as the `5` of `500` beside a restored `5`, so
it is marked if its author types on at its end. Equal text beside a deletion that is itself pending is an addition, and stays.

A restore changes only what differs, so it may retain parts of a replacement, such as its full stop. The first version of this fix doubled such a sentence, which a browser test showed.
The undo of a replacement now does nothing where a restore has made the passage read as before. If the undo is already pending, the text is doubled and marked.

**Rejected.** Marking every insert beside a pending undo would mark a whole contract after an offline select-all, key and undo.

**Test.** `web/client/test/unit/restored-text.test.ts`, whose property test tags each character through a link attribute, over a vocabulary of five words.

**Cost.** Two undos of overlapping, unequal deletions now double the shared words and mark them. An entry does no further work unless an undo is pending; this was not timed.
