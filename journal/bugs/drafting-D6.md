# drafting-D6: the redline invented a format change, or hid one

A model tester found it on `672cf1ba`, with real processes. It showed in the editor when a line was added above a clause whose first word changed, when half of a split clause became a heading, and when a word's link and spelling both changed.

**Cause.** The view compared the two lines that begin in one row, and never the formats of replaced words.

**Fix.** The server separates whole new lines from the replaced start of the next. The view compares each two lines that share an unchanged word, and names each format of an insertion that none of the replaced text had.

**Tests.** `RedlineAuthorsTest.separatesNewLineFromReplacedFirstWordOfNextLine` fails without the server's fix. Four of the five `FORMAT_CASES` in the editor's `history.test.ts` fail without the view's. The cost in the view was not measured.
