# known-prefix-and-suffix: a prefix and a suffix that two online users added to one word got no mark

It was a known issue of 0.3.0, and a model tester reproduced it: `reUSDs` was frozen.

**Cause.** The SDK watched for a fused word only where two inserts were adjacent.

**Fix.** For two concurrent inserts anywhere in one word, it watches the text between them, and marks it if all is still one word after 2 to 4 s.

**Test.** The rows with `resellers` in `web/client/test/unit/watched-changes.test.ts`, which fail without the fix.

**Rejected.** Marking at once: two typists at one index have the same shape until the first types a space.
