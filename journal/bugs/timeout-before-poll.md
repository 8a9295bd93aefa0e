# A busy Java client left gateways whose heartbeats it had not read

## Symptom

At a quarter of the peak with TLS, 664 of 100,000 connections were lost without a fault. The report gave no reason.

## Finding it

I suspected the gateway: its direct TLS writes, the handover from the handshake loops, or the cap on retransmissions. All three guesses were wrong.

The report now counts losses by phase and cause. In the next run all 1,457 were "before typing: Nothing received for 5500 ms". A private build added the socket's `tcpi_last_data_recv`:
of 768 losses, 765 had received data within the 5.5 s, half of them within the last second, and their timers had been on time.

## Cause

The generators opened 10,000 connections a second whether or not they kept up, so one pass of an event loop over its sockets took seconds of handshakes. A heartbeat that arrived during the pass stayed unread, and the timers ran next.
The client allowed for that only if its timer was over 250 ms late. The SDK always confirms a silence with a second timer.

## Fix

- The Java client decides only in a second check, which follows a poll. `ClientConnectionTest.keepsConnectionWhoseHeartbeatIsUnreadWhenItsTimerRuns` covers it.
- A generator's loop has at most 32 opens in flight, so it opens more slowly than requested if it must. Before, handshakes timed out and their retries added to the backlog.
  I first only made the loop poll between two opens. The backlog then moved to the gateways, which shared a saturated machine, and a third of the clients were open after a minute.
- In that run, up to 8,000 sockets waited in one gateway although their clients had left. A gateway now closes those without a handshake.

Two later runs of that load lost no connection.
