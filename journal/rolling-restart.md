# Restarting gateways without a pause

## Problem

A rolling restart at the peak lost 3,846 connections and paused one typist for 10.7 s ([peak-on-real-machines.md](peak-on-real-machines.md)). Those resumes took 2 s at the median and 9.9 s at p99, which matches the pause.
The run kept no failure causes, so this chain comes from reading the code:

1. Each restart spreads its clients over all others, so the last gateway holds (1 + 1/39)^39 = 2.7 times the mean: 27,000 connections, against a limit of 19,000. The last several refuse connections.
2. The Java client doubled its backoff after every refusal, and its upgrade timeout after every timeout, although each attempt went to another gateway. Two silent gateways cost 3 + 6 s.
3. The stopping gateway closed every connection 3 s after its last `MOVE`, which made a slow move visible.

## Options for the balance

| Option | Verdict |
|---|---|
| A gateway refuses moves above 1.3 times the mean | Not built: it does not know the mean, and early in a restart a client would need dozens of attempts to find an empty gateway |
| The client asks two gateways for their load | Not built: three connections per move, and a cross-origin request in browsers |
| On a second `MOVE`, go back to the previous gateway | Not built: by calculation the last gateway still holds twice the mean, and the first ends with that |
| Return to the first gateway after 30 to 60 s | Chosen: no protocol change, and it also refills a gateway after a crash |

A return is a move: the old connection serves until the new one has opened. It costs two moves per client and restart instead of 1.7. The excess on a gateway is now set by how many restarted in the last minute.
With 40 gateways at 5 s each that is about nine, or 1.3 times the mean by calculation. Behind one load balancer URL, the balancer decides.

Measured with five gateways and 5,000 clients, all restarted within 57 s (one run): the fullest held 2.3 times the mean, since hardly any client had returned yet. A minute after the last restart, each had its
original connections back to within 2%. No connection was lost, and the longest pause during the gateways' restarts was 83 ms. At the peak, [no later rolling restart](peak-on-real-machines.md#rolling-restarts-need-spare-sequencers) lost a connection.

## The other two steps

The Java client's backoff and timeout now double once per round of up to four gateways. The SDK's already stop at 1.5 s and grow by 1 s. A stopping gateway waits 10 s instead of 3 s if any client has left, which shows that another
gateway serves; otherwise stopping a whole cluster would be slow. Both are shown by unit tests only.

Moving typists ahead of idle clients was not built: nobody waits during a move.
