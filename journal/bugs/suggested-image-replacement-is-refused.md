# a suggester cannot insert an image over another

A model tester found it on `3758fb5e`, in Chromium (clients-2-8). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** Sam, or an editor in Suggest mode, selects an image and inserts one of 50 kB.
- **Got:** "That change was not made. The attribute format:…="sam\theight\t600…base64… is not in the schema". A tiny image becomes a suggested format, which shows only the new image.
  In a probe, pasting a footnote's mark over another did the same, and displayed the old note without a number.
- **Cause:** `editor/src/binding/word-diff.ts`, `replaceChangedText`, treats two U+FFFC as equal text, so both images go into one `format:` value of at most 32,768 characters.
- **Control** (Delete first): saved.

**Open;** no fix has been tried. `clients-2-8` in the `editor-bugs` suite is its expected failure.
