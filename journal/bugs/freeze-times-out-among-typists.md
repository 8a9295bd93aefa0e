# freeze-times-out-among-typists: a freeze of the latest version is refused while people type

**Found by** a model tester, on real processes.

A regression of `9b20f59b`. One typist on the SDK of 0.3.0, or below level 4, presses Backspace every 3 s; or two users take turns in one line. Every attempt gets 503 after 15 s.

**Cause.** Each possible undo restarts the wait of 4 s, even without another client, and `RecentCollisions` counts sequential edits. That commit deleted `freezesAlthoughOtherClientsKeepChangingAdjacentWords`, which must return.

**Open.** The commit stays, because a sealed conflict was worse.
