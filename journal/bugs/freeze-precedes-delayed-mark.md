# freeze-precedes-delayed-mark: a freeze seals a collision whose mark waits in a paused gateway

**Found by** a model tester, on real processes.

**Cause.** The mark's `PUT` waits 12 s, and the freeze 4 s.

**Open.** The owner now checks timely changes to one word, which may cover it. The case was not rerun.
