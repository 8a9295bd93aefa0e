# redline-credits-inherited-format: a redline credited a format to the user who retyped a number in it

A model tester found it in release 0.4.0. Alice bolds a clause, Bob retypes a number, and the redline says "Bob: bold added".

**Cause.** An inserted passage named only those who had formatted its own characters.

**Fix.** It also names who set each format that it shares with the text that it replaces. This applies to old entries too.

**Test.** `DeclaredCreditsTest.keepsAuthorOfFormatThatRetypedTextTakes`.
