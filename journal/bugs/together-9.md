# together-9: two users who each added a clause or a sentence with a number got a false conflict

A model tester found it in 0.3.0, in the editor. It is [api-16](api-16.md), with the newline before each clause, or with two sentences in one line. `OriginalCheckerTest.comparesByWord` has a row for each.

Changes to neighbouring words, such as `250. Delivery`, are still one passage and are marked.

The editor's `concurrent-drafting.test.ts` has the case in two browser windows.
