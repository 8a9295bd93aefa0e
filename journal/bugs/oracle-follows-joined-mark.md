# oracle-follows-joined-mark: the simulator demanded a mark on unrelated padding

The simulator failed with "has no mark" on seed 62 of a development build.

**Cause.** The found conflict had joined a larger open one. `ConflictCheck` followed it alone, through its deletion and a chance match with the `xxxx` padding of a later insert. The owner follows only the larger conflict, which stayed open. No fault had lost anything.

**Fix.** The oracle accepts a conflict that lay in a larger open mark of the same users in the version before it ended. The seed then passed with the same fingerprint.

**Not changed.** By reading, a cut and paste of only a part of an open conflict is not followed. The rest stays open.
