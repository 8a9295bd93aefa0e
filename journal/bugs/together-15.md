# together-15: Ctrl+Z removed an older piece of the user's own text

A model tester found it in release 0.3.0. This is the first of three small finds under this ID. Bob deleted Alice's last sentence and undid that. Her Ctrl+Z then left it, and removed her previous sentence.

**Cause.** The history dropped a step that other users had left without effect, and applied the one before it.

**Fix.** Such a step returns an empty delta. Only a step whose own edits cancel each other is dropped.

**Test.** "skips an excluded edit, but not a step that a remote edit has made empty" in `web/client/test/unit/undo.test.ts`.

**Cost.** Each emptied step takes one Ctrl+Z that changes nothing.

The editor's `concurrent-drafting.test.ts` has the case in two browser windows.
