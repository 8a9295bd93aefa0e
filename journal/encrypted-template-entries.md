# Encrypted template entries

## Problem

The attribute `template` of the last newline holds what an export writes back. A tester with `historyFrom` inflated it, and read a deleted text box's description, a table's caption and a list's label; a deleted section's header was there too.
The attribute is content: checksums, undo and frozen hashes cover it, so answers cannot filter it.

## Options

| Option | Why not |
|---|---|
| Drop those texts at import | Loses the headers of all sections but the last |
| An edit by the owner that prunes the template after a deletion | An undo would return the section without its header, each pruning logs up to 4 MB, and the version in between leaks |
| New attributes on the lines, with the XML itself | A new schema version, which earlier clients refuse; Enter would copy a header with its images |
| Blank a label's words, and let the export take them from the line's `list` | Considered for lists. A list's counter is the hash of its definition, so the export would lose the label's font and indents |
| **Encrypt the element under the ID that its lines already carry** | Chosen |

Only the third and the last can satisfy undo, and none but the last was built.

## Design

The lines of a part carry an opaque ID in `style`, `runStyle`, `cellStyle` or `section`. For an entry with text, that ID is now a key of 128 bits, and the template lists the ciphertext under a hash of it. Deleting the lines deletes the key, and an undo returns it. An entry can hold further keys: a section those of its headers, a line that of its text box or list.
The key is a hash of the element and of the whole imported file, so an import is deterministic, and a reader without the file cannot confirm a guess. Clients need no change.

Entries without text keep their short IDs, because encrypting all would add 15 characters to every line and cell. Style names, and the labels of lists that a style or a header uses, stay readable, as they are in every export. So does each ciphertext's length.

## Measurements

For the 28 public sample files, the text export was unchanged, and neither the export nor the original gave a suggestion when it returned. The JSON of the eight contracts grew by -1 to 6%; that of the largest from 602 to 615 kB.
A gateway of 0.5.0 would export without the encrypted parts, so they need level 6.

## What a second tester found

A model tester found six faults of the first version on real processes. `DeletedTextTest` has a case for each.

| Fault | Cause and fix |
|---|---|
| A deleted cover page's header stayed readable | The last section inherits a first-page header that it does not display. Only those that it displays stay unencrypted |
| A file with 2,500 page references lost its whole template, a regression | Each entry had all declarations of namespaces, and its parser's 22 kB were never released. Both are gone, and a page reference to a bookmark that Word has named is not encrypted |
| An export had a text box's replaced text | Word copies it into the description, which is now removed |
| A table that a returned draft moved lost its borders, a regression | The draft's entries have plain IDs. They now map to the equal encrypted ones |
| A header's list label was exported empty, a regression | Only lines counted as a list's users. Headers and styles now do |
| A deleted list's label stayed if it overrode a shared definition | Each `num` and `abstractNum` now has its own key |

A line keeps its key if only its list is removed, or a field's result is overwritten. That is from reading, and not fixed.
