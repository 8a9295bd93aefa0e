# api-2b: a deleted word returned without a mark through an offline undo

A model tester found it in 0.3.0. One user deleted `not`. Another deleted the clause offline, undid that, and changed another word.

**Cause.** Restored text was recognized only if the whole passage equalled the base.

The fix and the test are those of [api-2](api-2.md); the encoding is `UNDO_THEN_KEYS`.
