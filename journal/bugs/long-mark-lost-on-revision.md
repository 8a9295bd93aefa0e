# long-mark-lost-on-revision: a long mark was lost when its passage was pasted with another first word

A model tester found it with real processes, and a freeze sealed `300500`.

**Cause.** A passage of over 256 characters without wordings was searched for only by its first 16.

**Fix.** Its cut stores up to 16 samples of 24 characters, and an insert with two of them is marked. The conflict awaits further pastes until one has three quarters of its length.

**Test.** `PastedPartTest.marksAllOfALongPassageThatIsPastedWithARevision` and `marksBothHalvesOfALongPassageThatArePastedInTurn` fail without the fix.
