# undeclared-moves-lose-marks: reverts, copies and pastes over HTTP lost their marks

**Found by** a script that resolves 75 conflicts `300500` and reverts 50. Only the last 4 opened again.

**Cause.** `UndeclaredMoves` kept one deletion for each user and text, and forgot it once it was used. It knew neither a copy before a deletion, nor another user's cut.

**Fix.** It keeps all equal deletions, and prefers the one at the insert's position. The rule holds in both orders. An insert that equals another user's marked cut is a copy of it, so that user's own paste is marked too.

**Not fixable.** A mark on text that equals a cut which its author may not read would confirm a guess. The owner therefore logs the earliest readable version with each undeclared insert.

**Not chosen.** Marking the old position of every undeclared deletion needs no comparison, but then no HTTP caller could end a conflict by deleting its clause.

**Test.** `UndeclaredMovesTest`.
