# large-entry-expires-leases: On links of 100 Mbit/s or less, one large paste moved every shard of its owner and took over 10 s

**Found by** a model tester, on real processes of 0.3.0, with a paste of 11.7 MB. At 50 Mbit/s it caused 21 takeovers, and a keystroke waited 12.8 s.

**Cause.** Only complete frames counted as signs of life, and heartbeats wait behind the entry.

**Fix.** Links report bytes that complete no frame. They renew the sender's leases, and the receiver answers with an empty message once a tick. The same run then had no takeover, and the longest wait was 6.9 s.

The timeout of shard copies had the same mistake, and now counts those bytes too. That part has no test, because the simulated bottleneck also holds back the heartbeats of other connections.

**Tests.** `LimitedBandwidthTest`, `NettyNetworkTest.reportsProgressBeforeLargeFrameIsComplete`.

**Cost.** One branch for each read of a link.
