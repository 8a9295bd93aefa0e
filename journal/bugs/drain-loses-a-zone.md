# A drain put two replicas of a shard in one site

**Found** by the promise check. `admin drain` came about 10 s after the other sequencer of that site had restarted, and moved nine shards to a site that already had a replica. The tester then emptied that site's disks, and those shards were unserved.

**Cause.** A move chose the best of the nodes that accepted shards at that moment. A drain is never urgent, but did not wait.

**Fix.** A live replica stays while its move would lose a zone and an active node in a better zone is merely unavailable. The replica of a lost node still moves at once, since a third copy matters more than a third zone. `PlacementTest.drainKeepsThreeZonesWhileTheOtherNodeOfItsZoneRestarts` fails without the fix.

**Open.** `admin status` does not report shards with two replicas in one zone.
