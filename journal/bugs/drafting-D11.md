# drafting-D11: clauses pasted from another Lattice document were renumbered without a notice

A model tester found it in release 0.3.0.

**Cause.** Numbers were compared only for HTML from other applications.

**Fix.** They are compared for every paste except a phrase.

**Test.** `web/editor/test/cluster/copying.test.ts`.
