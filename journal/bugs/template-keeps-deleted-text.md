# the template kept texts of a deleted text box, table and list

A model tester found it on `3758fb5e` (access-11). A reader with `historyFrom` inflated the attribute `template`, which had every entry of the import.

**Fix.** From level 6, [such entries are encrypted](../encrypted-template-entries.md). At any level, an export omits the words of labels that no line has, and an import omits a picture's name and description from the template, since `alt` has the latter.

**Open** for documents that were imported below level 6: their template is content, and changing it would change checksums, undo steps and frozen hashes. `DeletedTextTest.templateOfLevel5HasNoDeletedText` is the expected failure.

**Test.** `DeletedTextTest`, and `access-11` in the `regressions` suite, which was an expected failure before the fix.
