# freeze-skips-checks-when-frozen: a freeze that ignored nothing succeeded on a version with open suggestions

**Found by** the simulator, seed 131004277: a late copy of a refused freeze followed one with `ignoreSuggestions`.

**Cause.** Any freeze of a frozen version counted as a repetition. Its caller took the answer to mean that nothing was open.

**Fix.** The checks for suggestions and conflicts come first. A real repetition passes them again.

**Test.** `SuggestionTest` and `FreezeConflictTest`: `refusesAFreezeOfAVersionThatWasFrozenWith…`.
