# history-from-shows-values-and-authors: a token with `historyFrom` got replaced attribute values and earlier authors

**Found by** a model reviewer. A resume from an earlier version had images, descriptions, list definitions and templates that were set on a surviving character and replaced, and suggested links beyond 256. Entries, conflicts and redlines named earlier authors.

**Cause.** The mask hid a list of keys, and nothing hid authors.

**Fix.** A value is sent only if the shared version has it, and an author only for a later entry. See [history-from](../history-from.md).

**Test.** `HistoryFromTest`, `MaskedResumeTest`.
