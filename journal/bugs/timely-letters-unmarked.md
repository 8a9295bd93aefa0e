# timely-letters-unmarked: simultaneous changes to one word stayed unmarked without an SDK

A model noted it as a limit of [known-freeze-precedes-original](known-freeze-precedes-original.md). With two Java clients on real processes, `Lessorss`, `not not` and six other merges were frozen.

**Cause.** The owner checked timely edits only in numbers. At its first key, a typist's new word equals a prefix of the next word, so letters were left to the SDK, which can wait.

**Fix.** The owner logs a timely original for every overtaken edit whose word a concurrent entry touches. The check finds the `Junction` of the two changes, and follows it through the later entries. It is repeated until a word boundary separates them, or 3 s pass without an edit there, or 10 s in all. It stays pending meanwhile, so a freeze waits and a new owner continues it. That replaces the exemption for digits at the start of a line. All eight merges are now marked.

**Rejected.** A mark that is stored at once and ends by itself. It would absorb the marks of SDKs, which dismiss theirs by ID, and evict real resolutions.

**Test.** `TimelyWordTest`, of whose first 18 cases 10 failed before the fix.

**Cost.** An overtaken keystroke scans the positions of its concurrent entries again. Later checks of the document wait behind a repeated one. One run of `closing-call-short` passed, with a p99 of 7 to 21 ms in each 2 s; there was no run for comparison. Of 140 pairs of SDK typists at one index, two had a false mark that the run before the fix lacked.
