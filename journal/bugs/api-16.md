# api-16: two different new clauses were a conflict if each had a number

A model tester found it in 0.3.0. The freeze failed, and each wording deleted the other user's clause.

**Cause.** Any insert with a number in it counted as a number.

**Fix.** Inserts whose sentences are all intact in the merged text are no conflict. See [api-8](api-8.md), also for the test.
