# After a cut in one direction, edits waited over 5 s

`SiteTest.cutBetweenTwoSitesMovesOnlyClients` measured 5.19 s against its limit of 5 s, after a change to declarations had shifted the simulator's random numbers. With seeds 1 to 200, that case exceeded the limit 14 times before that change, and 15 times after it.

**Cause.** A gateway asks its clients to move 3 s after an outage starts. Silence starts one after 1 s. A gateway that can receive but not send learns that only once the sequencer has unlisted it, up to 0.8 s later, and then still waited 3 s.

**Fix.** The clients also move once a probe has been unanswered for 4 s, as after silence. None of the 200 seeds exceeds the limit, and the worst takes 4.97 s. The test is unchanged.

Not chosen: 3 s of silence, at which a gateway already refuses opens. That would also move the clients of every owner whose failover takes 3 to 4 s.
