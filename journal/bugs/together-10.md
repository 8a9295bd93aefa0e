# together-10: other screens widened a selection by text typed at its start

A model tester found it on `672cf1ba`, with real processes. The binding published only a caret again after a remote edit. It now publishes any selection.

**Test.** The editor's `remote-edits-and-view.test.ts`, which fails without the fix.
