# drafting-D4: a clause number that Word tracks as deleted was pasted as text

A model tester found it in release 0.3.0. A deleted table row also left a line with a tab, and Word for the web added a no-break space to each paragraph.

**Cause.** A marker was read with `textContent`, outside the rules for omitted content.

**Fix.** Those rules now apply to markers, and to a row with only deleted text. The paragraph mark is ignored.

**Test.** `web/editor/test/cluster/paste-meaning.test.ts`.
