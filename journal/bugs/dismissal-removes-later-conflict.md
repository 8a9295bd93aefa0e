# dismissal-removes-later-conflict: a late dismissal removed a conflict that its user never saw

A model tester found it with real processes; release 0.3.0 has it too. An offline "Keep as it reads" of `12500` also dismissed a later `179500`, and a freeze sealed that.

**Cause.** The later mark joined the first, which kept its ID, and `DELETE` names only the ID.

**Fix.** A mark gets a new ID when another conflict joins it, is moved into it or is pasted into it, unless that is a further report of the same merge (`Mark.recordJoin`). The old ID is removed, so its dismissal changes nothing, from any client. The SDK now sends the mark of an undo also inside a mark of 16 users.

**Cost.** Release 0.3.0 documented that a joined conflict keeps its ID. Each renewal logs and announces the mark again.

**Failed attempt.** A `?seq=` on the dismissal protected no existing caller. A new ID at every join would break the second redo of an undo, which retracts its mark by the first ID.

**Test.** `LateDismissalTest`.
