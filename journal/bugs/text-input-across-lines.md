# text-input-across-lines: text from an input method was saved wrongly over several paragraphs

A model tester found it in release 0.3.0. Chromium reordered two inserted lines, and turned a later U+2028 into a paragraph break. In Firefox, a dead key and `e` after Select All gave `´e`.

**Cause.** Without a key press, the browser joined the paragraphs itself, and ProseMirror parsed the result. Deleting an `AllSelection` left the composition without a caret in a line.

**Fix.** The editor applies such an `insertText` itself, and narrows an `AllSelection` to the text when a composition starts.

**Test.** `web/editor/test/cluster/text-input.test.ts`.
