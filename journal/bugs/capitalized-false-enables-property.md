# the value False hid or struck a word

A model tester found it on `3758fb5e` (reports-2-5). On/off values were compared case-sensitively, and an unknown one counted as on.

**Fix.** They are compared without regard to case or surrounding spaces.

**Test.** `reports-2-5` in the `regressions` suite, which was an expected failure before the fix.
