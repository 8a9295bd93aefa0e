# drafting-D3: formats from a Word style were dropped in a paste

A model tester found it in release 0.3.0. Strikethrough also spread to words that Word or Google Docs displays without it.

**Cause.** Only a few properties were read from style sheets. Word's `text-line-through: none` was ignored, and Google Docs' style of a marker was applied to its item.

**Fix.** Every property is read, except the underline of links and tracked insertions. Word's own properties cancel a decoration; `text-decoration: none` does not, as in CSS.

**Test.** `web/editor/test/cluster/paste-meaning.test.ts`.
