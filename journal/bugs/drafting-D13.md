# drafting-D13: a paste from a PDF lost everything after a `<`, and joined its paragraphs

A model tester found it in release 0.3.0. No notice appeared.

**Cause.** Chromium's PDF viewer writes the same unescaped string as `text/plain` and `text/html`, and the editor parsed it as markup.

**Fix.** HTML that equals the plain text, apart from white space and the wrapper that a browser or an operating system adds, is pasted or dropped as text.

**Test.** `web/editor/test/cluster/pasted-words.test.ts` puts each source on the real clipboard, and compares the stored text with the source's plain text.
