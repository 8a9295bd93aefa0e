# a suggestion's status confirmed a guess of a removed link

**Found by** a model tester (access-12). The right guess got 200, and every other 403.

**Cause.** Only the derived edit was checked for text values, and an equal value made it empty.

**Fix.** The requested edit is checked too. See [version-access](../version-access.md).

**Test.** `NoninterferenceTest`.
