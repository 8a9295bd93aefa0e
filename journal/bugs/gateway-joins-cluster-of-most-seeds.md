# gateway-joins-cluster-of-most-seeds: a gateway acknowledged edits in a cluster that ran at most of its seeds' addresses

**Partly fixed. Found by** reading, as the limit of [reports-1](reports-1.md) (JL5).

**Cause.** A gateway stores nothing, and bound itself as soon as a majority of `--sequencers` had answered for one cluster.

**Fix.** It now waits for each seed that this cluster does not list, until that has answered or failed. It joins no cluster if another one lists, as its own, a seed that answered for the majority. That covers a test restore at the addresses of stopped sequencers, if one of the gateway's own still answers.

**Cost.** A start waits up to 3 s for a silent seed that is spelled differently from its `--advertise`.

**What remains.** If the gateway's own sequencers have moved, or none answers, it still joins the majority. It then receives exactly the messages that a correct gateway of that cluster receives with one wrong or stopped seed, so no rule can serve one and refuse the other.

| Not chosen | Why |
|---|---|
| Refusing any disagreement among the seeds | One reused address would keep every gateway from starting, and silent seeds still decide nothing |
| Storing the ID | A gateway has no data directory, and a restore gives a new ID |
| An option with the expected ID | It would close the rest, but only for operators who set it and change it at each restore |

**Tests.** `ClusterIdentityTest.servesNoClusterIfMostSeedsAnswerAtAddressesThatAnotherClusterAnnounces`, and the expected failure `doesNotJoinClusterOfMostSeedsAfterItsOwnSequencersHaveMoved`.
