# oracle-follows-joined-mark: the simulator demanded a mark on unrelated padding

The simulator failed with "has no mark" on seed 62 of a development build.

**Cause.** The found conflict had joined a larger open one. `ConflictCheck` followed it alone, through its deletion and a chance match with the `xxxx` padding of a later insert. The owner follows only the larger conflict, which stayed open. No fault had lost anything.

**Fix.** The oracle accepts a conflict that lay in a larger open mark of the same users in the version before it ended. The seed then passed with the same fingerprint.

**Second case.** Once long passages were recognized by samples, padding matched more often, and about one seed in 10,000 failed, such as 9307883, 9317763, 9346434 and 9347193 of `129516e5`.
The conflict had joined another mark only after a first cut, was moved in one entry, was empty and at the edge of that mark (9381257), or had joined one of the same range, with more users or a known text. The oracle now accepts those joins too.
In return, a join no longer ends the check: the joined mark must pass it.

**Not changed.** By reading, a cut and paste of only a part of an open conflict is not followed. The rest stays open.
