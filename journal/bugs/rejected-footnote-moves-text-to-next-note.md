# rejecting a footnote moves another user's words into the next footnote

A model tester found it on `3758fb5e`, in Chromium (clients-2-4). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** Ann types " Not for spare parts." in Sam's suggested footnote to the payment clause, and then rejects it.
- **Expected:** the other notes are unchanged, or a conflict. **Got:** the liability clause's note reads " Not for spare parts.Except for fraud.", and the freeze succeeds.
- **Cause:** `findKeptNewlines` deletes a note's last newline although text remains in its line, as in clients-2-1.
- **Control** (Ann types nothing): right.

**Open;** no fix has been tried. `clients-2-4` in the `editor-bugs` suite is its expected failure.
