# together-12: the rest of a sentence was saved in the next clause, with no mark

A model tester found it in release 0.3.0. Another user had cut the clause between two keys of its typist.

**Cause.** The watcher took a deletion of the whole word as proof that the other user had seen it, and watched the junction only while a key was pending.

**Fix.** A deletion of the last typed word together with text beside it flags the word, and further typing there within 2 s is marked.

**Wrong guess.** The find proposed accepting `isContinued` beside `hasOtherDeletion`. That flag does not count the typist's own text, so it is false here.

**Test.** "on after another user has deleted the clause" in `web/client/test/unit/watched-changes.test.ts`.

The editor's `concurrent-drafting.test.ts` has the case in two browser windows.
