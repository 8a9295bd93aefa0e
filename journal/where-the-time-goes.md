# Where the time goes at the three-site peak

## Question

One machine holds a quarter of the peak and has no packet limit. It cannot say whether 40 gateways carry the packets of the whole peak with TLS on 150 server cores, or which stage of a keystroke takes the time when sites are 15 ms apart and clients 80 ms away.
The smallest cluster that answers this is that layout, with enough load machines to stay below their own packet limit.
