# drafting-D8: an exported Hebrew sentence ran left to right

A model tester found it on `672cf1ba`, with real processes. The sentence had a long Latin name.

**Cause and fix.** The export counted letters, and the editor counts words. The export now counts words too, and follows the first on a tie.

**Test.** `DocumentExportTest.htmlCountsWordsForDirectionAndFollowsFirstOnTie`, which fails without the fix. The editor's `export-paste.test.ts` compares both directions in a browser. The cost was not measured.
