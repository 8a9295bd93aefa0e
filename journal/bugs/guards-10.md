# guards-10: one user's marks blocked other users' reads for 11 s

A model tester found it in release 0.3.0. One editor made 20 edits of 180,000 components in four documents, and then stored 800 marks on version 1 of each.

**Cause.** Each mark visited every change of every entry, and that work belonged to no user unless the mark was 10,000 entries old.

**Fix.** A mark finds its changes by binary search. A mark in any earlier version is advanced as its user's task, which the share refuses and a disconnection cancels. A round that follows an entry of 256 bytes or more, or a deletion as long, runs as a task of the user with the largest.

**Tests.** `FairShareTest.refusesMarksOfAnEarlierVersionPastTheirUsersShare` and `followsMarksThroughLargeEditsWithinTheirUsersShare`. With the binary search alone, the other user's read took 19 ms.

**Cost.** A round reads its entries twice, and a mark in an earlier version loads that version. Neither was timed.
