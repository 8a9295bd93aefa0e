# freeze-precedes-delayed-mark: a freeze seals a collision whose mark waits in a paused gateway

**Found by** a model tester, on real processes.

**Cause.** The mark's `PUT` waits 12 s, and the freeze 4 s.

**Fix.** The owner's [check of timely words](timely-letters-unmarked.md) marks that collision itself. Other marks, such as an undo's, come only from the SDK. It repeats its last unanswered mark every 0.7 s, three times, through each gateway in turn, also while another of its requests is stuck.

**Rejected.** Announcing an unanswered mark again with empty edits. A client whose HTTP requests fail would fill the log and block every freeze.

**Tests.** `delayed-marks.test.ts` fails without the fix. `TimelyWordTest.refusesAFreezeLongAfterACollisionThatNoClientReports` covers the first case. On real processes with a paused gateway, the freeze got 409 for the collision and for an undo.

**Cost.** Up to three more `PUT`s for a mark whose answer takes over 0.7 s.
