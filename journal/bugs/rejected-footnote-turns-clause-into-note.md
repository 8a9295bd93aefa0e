# rejecting the first footnote turns the last clause into a footnote's text

A model tester found it on `3758fb5e`, in Chromium (clients-2-1). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** in a contract without notes, Sam suggests a footnote. Ann later adds one directly, and rejects Sam's. In a probe, also when Sam suggests two footnotes and only the first is rejected.
- **Expected:** `4 Law of England.¶(note 1) Direct note`. **Got:** `(note 1) Law of England.Direct note¶4 `: the clause has left the contract's body, and an empty clause 4 follows the notes. The freeze succeeds.
- **1b:** if Ann instead changes the last clause's level, the rejection reverts that too (3.1 becomes 4).
- **Cause:** `client/src/layout/edit-builder.ts`, `build`, appends lines by giving the last clause a new newline, and reformatting the final one. `trackEdit` makes that new newline Sam's insertion.
  `client/src/suggestions/kept-newlines.ts` keeps a rejected newline only for cells, and knows no `note`. The Java twins are `KeptNewlines` and `SuggestionResolver`.
- **Control** (Ann's edit is first): right.

**Open;** no fix has been tried. `clients-2-1` in the `editor-bugs` suite is its expected failure.
