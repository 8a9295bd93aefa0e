# What an eviction costs

## Problem

At the [three-site peak on noisy machines](three-site-peak.md), two cells evicted their three sequencers in turn, eight times each, mostly 5 to 7 s apart. Each eviction gave the other two half as much work again,
with 2,000 documents to load. One of them was an outlier about 5 s later, and displaced the first, whose delay had fallen with its load. Gateways displaced each other in the same way.

Two rules should have prevented that.

| Rule | Why it failed |
|---|---|
| A node that recovered at once displaces nobody until its probation would have ended | Probations start at 5 s. With three nodes, each one's turn came after 15 s, so the rule needed four rounds to act |
| For 60 s after an eviction, a new outlier can only replace a degraded node | Replacing is two moves where adding is one. With several slow hosts in a cell of 13 gateways, it returned clients to a machine that was still slow |

## Options

| Option | Verdict |
|---|---|
| No evictions | Run on the same machines. The cluster still collapsed, for lack of sequencer CPU, and gateways that lost over half of their CPU kept 10,000 clients each |
| A least delay for a displacement | Rejected on paper. A takeover delayed its peers by as much as starvation does, so no fixed threshold separates them |
| No eviction for a while after one | Rejected on paper. A second machine that really fails would wait, although the first eviction had cost nothing |
| Twice the delay that the last takeover caused (chosen) | One rule replaces both. It changes nothing while takeovers harm nobody, and a silent node always passes it |

Only timing tells a takeover's victim from a second fault. An outlier needs three slow seconds, so one that appears within 2 s was slow before, and the victims in that run mostly appeared after 4 to 7 s.
A lost node counts as an eviction, or a lost site's survivors could evict each other. A victim still counts toward the cap, so the evicted node gets its work back at once if it has recovered, or has under half of the victim's delay.

## Cost

A machine that really becomes slow 2 to 8 s after a peer's eviction or loss keeps its work until the cost has halved, at least 60 s later. That takes two faults.
A machine that only stalls now and then has a mean delay near 10 ms, and waits several minutes after a takeover that overloaded its cell.

A link that only a minority of the observers finds slow counts as 100 ms, so a cost above 50 ms keeps it in use for up to five minutes.

## Wrong guesses

I first excused every node that was reported within 2 s, and delayed the victim's report in the test of a circulating room to match. A second reader restored that timing, and got 600 evictions in 600 s:
a node with earlier stalls needs only one more slow second. A recently evicted node that would displace another is now never excused, and the test covers reports after 1, 2, 3 and 8 s.

I took the evictions for the cause of the collapse, because they began it. The run without them showed that they only made it sooner and wider.
