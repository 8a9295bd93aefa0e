# drafting-D2: a pasted phrase lost its last space, or got a no-break space

A model tester found it in release 0.3.0. Word's `not ` gave `shall notdeliver`.

**Cause.** In HTML, a space at the end of a fragment looks like indentation, so the converter dropped it. Chromium protects such a space as `<span>&nbsp;</span>`, which the converter kept.

**Fix.** A paste that is not whole lines gets a space at each end at which both its plain text and its HTML have one. A bare span that holds one no-break space is an ordinary space.

**Failed attempt.** Trusting the plain text alone. Another model tester showed that Firefox indents it.

**Test.** `web/editor/test/cluster/pasted-words.test.ts`, with a real copy from a web page.
