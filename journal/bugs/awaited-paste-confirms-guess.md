# awaited-paste-confirms-guess: a later user recovered deleted text by pasting candidates

A model tester found it with real processes. One user deleted a line that another had changed offline. A guest without the history permission arrived before that change, and then pasted 9,000 candidates. Only the true line was marked.

**Cause.** The mark that awaits a paste was dated by the late edit, so its text seemed to be in the guest's versions.

**Fix.** It is dated by the first entry that deleted in its passage. The tester's script now finds no mark, on real processes.

**Test.** `AwaitedPasteTest`.
