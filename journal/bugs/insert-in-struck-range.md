# insert-in-struck-range: a word typed in a concurrently struck range stays unstruck, with no mark

The journal of 0.3.0 noted it, and two HTTP edits reproduce it. It is open, and no fix was tried.

**Cause.** A format covers only the characters that its author saw, and neither the SDK nor the owner compares an insert with a concurrent inline format.

**Test.** The expected failure in the SDK's `line-formats.test.ts`.
