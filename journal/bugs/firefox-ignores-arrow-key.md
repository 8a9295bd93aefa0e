# firefox-ignores-arrow-key: Firefox ignores about 1 arrow key in 150 while another user types in the paragraph

**Found by** a model tester, on real processes: 4 of 600 presses, and 5 of 600 in 0.3.0. The caret or the selection ends one character short. Chromium ignored none of 400.

**Cause.** The other user plays no part. Where a line wraps, one press moves Firefox's caret from the end of that line to the start of the next, which is the same index. In 250 presses each way, 2 kept the index both with and without a remote typist. A bare `<textarea>` and a bare editable `<div>` do the same at every wrap.

**Not a bug of the editor.** The first guess was a remote update between `keydown` and the caret's movement, but the presses had no mutation near them. Moving the caret by script would make the editor differ from every other text field of that browser, so this is a documented limit.
