# progressing-download-is-hedged: the SDK repeats a download that is making progress

**Found by** a model tester, on real processes.

A regression of `be1f41e1`. After one timeout, 600 kB took 118 s, against 72 s with the SDK of 0.3.0.

**Open.** No fix was tried.
