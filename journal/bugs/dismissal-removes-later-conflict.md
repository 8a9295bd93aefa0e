# dismissal-removes-later-conflict: a late dismissal removes a conflict that its user never saw

**Found by** a model tester, on real processes.

An offline "Keep as it reads" of `12500` also dismisses a later `179500`. A `DELETE ?reverted=true` that a paused gateway delays removes a reopened conflict.

**Cause.** A joined or reopened mark keeps its ID, and `DELETE` names no version. `KeyedRequests` does not log this request's success.

**Open.**
