# api-9: an HTML export wrote markup into a link

A model tester found it on `672cf1ba`, with real processes. A link target with U+2028 got a `<br>`, because start tags pass through the writer that replaces line breaks. The target now has a character reference instead.

**Test.** `DocumentExportTest.linkTargetKeepsLineSeparator`, which fails without the fix.
