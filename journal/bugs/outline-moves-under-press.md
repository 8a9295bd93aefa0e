# outline-moves-under-press: in Firefox, a click on the outline missed its clause

A model found it when the browser test of the outline failed in Firefox with paused processes. The next keys went to the previous caret.

**Cause.** The outline delayed its update while it matched `:active`. The page cancels `mousedown` on buttons to keep the focus in the text, and Firefox then sets no `:active`. The test passed only if no update, due every 500 ms, fell between the press and the release.

**Fix.** The outline follows pointer events instead.

**Test.** "an outline entry leads to its own clause" in `stale-state.test.ts` now holds the button across an update. It fails in Firefox without the fix.

**Wrong guess.** That the page had received the press late.
