# known-not-never: late inserts of `not` and `never` at one index both stayed without a mark

It was a known issue of 0.3.0, and a model tester reproduced it.

**Cause.** Different words at one index were no conflict by definition.

**Fix.** Within a sentence they are one. See [api-8](api-8.md), also for the test.

**Cost.** Compatible additions, such as `promptly` and `fully`, are marked too. Two test rows that expected no mark now expect one.
