# scroll-anchor-lays-out-every-line: a scrolled editor stalled for up to a second in a busy room

`hot-room-negotiating` and `closing-call` with a browser found it before release 0.5.0.

**Cause.** Each remote edit called `posAtCoords` at the top of the viewport. Within 4 pixels at the top of the document, ProseMirror finds no text position at that point, and then measures every child, which lays out all skipped lines. The anchor kept the page at that position.

**Fix.** The anchor is found by binary search, first among the groups and lines and then within one line.

**Test.** `web/editor/test/cluster/long-document.test.ts`.
