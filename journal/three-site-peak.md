# The three-site peak on real machines

## Questions

One machine holds a quarter of the peak, has no packet limit, and its relays lag at that load. Only more machines can say:

1. Do 40 gateways carry the packets of the whole peak, with TLS and contracts of real length, on 150 server cores? The [last such run](where-the-time-goes.md) preceded the speed work, and stored short texts.
2. How much of the latency is the network's? `bench floor` answers that on the same machines.
3. Do two sites carry the peak alone, and what does the third's return cost?

The smallest cluster that answers them is that layout, with an archiver and enough load machines to stay below their own packet limit.
The first run stores 400,000 contracts, about one per connection, so that its bottleneck is known sooner.
