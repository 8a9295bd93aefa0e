# zone-without-gateway: a local cluster with sites, two cells and three gateways had none in zone 3

**Cause.** Gateways were dealt over the zones within each cell, and each cell started one zone later. That left the cluster's totals uneven: zones 1, 2 and 2.

**Fix.** Gateways are dealt over the zones in turn, with an offset only if the cell count is a multiple of the zone count.
**Test.** `LocalClusterSpecTest` checks the cluster and each cell, for every permitted count of gateways and cells.
