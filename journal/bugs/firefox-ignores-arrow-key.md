# firefox-ignores-arrow-key: Firefox ignores about 1 arrow key in 150 while another user types in the paragraph

**Found by** a model tester, on real processes: 4 of 600 presses, and 5 of 600 in 0.3.0. The caret or the selection ends one character short. Chromium ignored none of 400.

**Open.** The cause was not traced. No fix was tried, and it has no test.
