# redline-credits-deletion-to-restorer: two restores gave a deletion to the restorer

A model tester found it in release 0.4.0. Alice deletes `not`, and Bob restores version 1 and then her version.

**Cause.** A restore brought back the writers and formats of its source version, but not the deleters.

**Fix.** A saved version keeps its deleters too.

**Test.** `DeclaredCreditsTest.keepsDeleterAfterRestoreOfVersionWithoutWord`.
