# coordinator-lists-differ: coordinators with lists of three and five joined one quorum

**Found by** a model tester, from reading. The number of coordinators is fixed, but only a cold start compared the lists.

**Cause.** A member joined any serving quorum of its cluster. Two members with the old list and three with the new one are each a majority, so a partition between them could elect two leaders. That partition was not run.

**Fix.** A member waits, and says why, while a running peer has a list of another length. A list of one member has no peer to compare with.

**Test.** `CoordinatorRestartTest.membersWithLongerListDoNotJoinQuorum`.
