# in a host page, an SDK edit beside the binding makes later typing overwrite other text

A model tester found it on `3758fb5e`, in Chromium (clients-2-11). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** the editor's library in a page of its own. The page calls `liveDocument.acceptSuggestions()`; in a probe, also `submit`. The user then types "sixty" over "thirty".
- **Expected:** screen and stored text agree, or an error. **Got:** the screen has "in sixty days", and the server "in thirsixtys", with the status `saved`. They stay different until a reload.
- **Cause:** `editor/src/binding/editor-binding.ts` learns of edits only by `change`, which own edits do not emit, and never compares its view with the copy.
  In a probe, a transaction dispatched from a `status` listener, which runs within `submit`, was saved but missing from the screen.
- **Control** (`binding.resolveSuggestions`): right.

**Open;** no fix has been tried. `clients-2-11` in the `editor-bugs` suite is its expected failure.
