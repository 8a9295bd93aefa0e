# pasted-export-loses-line-format: a pasted HTML export lost the format of its last line

**Found by** a model tester, in one run on real processes.

**Wrong guess.** The report blamed a blank final heading, which pastes correctly after other lines. The loss repeats for an export of one line that is a heading or centered, and for an empty, centered last line after body text.

**Cause.** HTML of one line without a clause number counts as a phrase, and HTML that begins and ends with body text as parts of paragraphs. Neither formats its last line.

**Fix.** The export's root element has `data-whole-lines`, and the editor pastes such a file as whole lines. A copy from a browser tab lacks that element and follows the rules for other HTML, so a word that is copied from a heading brings no format.

**Test.** `export-paste.test.ts`, "pastes back unchanged". Three cases failed without the fix.
