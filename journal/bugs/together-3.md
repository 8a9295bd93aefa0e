# together-3: the text moved under a reader in Chromium

A model tester found it on `672cf1ba`, with real processes. Lines that others added or deleted just above the window moved the visible text, because the browser anchors its scrolling to the top of a group of lines.

**Fix.** The binding measures the first visible position before a remote update, and scrolls by what it has moved afterwards.

**Test.** The editor's `remote-edits-and-view.test.ts`; without the fix the line moves by 156 px.

**Cost.** A scrolled editor does a hit test and forces its layout in each frame with remote edits; not measured by itself.
