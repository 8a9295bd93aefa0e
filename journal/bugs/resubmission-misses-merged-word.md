# A resubmitted replacement merged unmarked with a deletion one character away: "It must pay"

A model tester found it on real processes (check-sdk-4), as a remainder of sdk-7. Offline, a suggester replaced `shall` by `must` in "It shall not pay", in edits that the owner refused. An editor deleted `not `.

**Cause.** `addLostChanges` marked an insert only if its direct neighbor was deleted. The owner compares three adjacent characters, which reach across the space.

**Fix.** It marks an insert with a deletion within two code units of either end of the text that it replaces.

**Cost.** More resubmitted inserts get a mark, which has no wordings and outlasts a rejection.

**Test.** "marks a resubmitted change of a word before a deleted one" in `web/client/test/cluster/simulated/resubmission.test.ts`.
