# a forged suggestion showed the name of an author from before `historyFrom`

**Found by** a model tester (access-13).

**Cause.** Names for suggestions, exports and marks came from the list of all authors.

**Fix.** With `historyFrom`, they come from the later authors, the freeze, and the suggestions of the shared version.

**Test.** `NoninterferenceTest`, `VersionAccessTest`.
