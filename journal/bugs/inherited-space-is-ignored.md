# an import joined words whose spaces an ancestor preserved

A model tester found it on `3758fb5e` (reports-2-1). The reader trimmed a text unless that very element had `xml:space`.

**Fix.** `XmlReader` passes the attribute down, as XML defines it.

**Test.** `reports-2-1` in the `regressions` suite, which was an expected failure before the fix.
