# simulator-late-witness-and-syn: two seeds failed on the simulator's own assumptions

**Found by** a search of new seeds on `7875fd29`. Both pass with the corrected simulator, and no product code changed for them.

**Seed 151007903, "was rolled back".** The detection was true. A sequencer started from a snapshot of its disk and its crash marker. Its commits since were delegated, so the coordinators had no later observation of it, and the only live witness was paused. That one resumed a second later, and the sequencer exited, as designed.
The simulator permitted that exit only after a resume of the process. It now also permits one after a start from a snapshot that lacks journal writes. Every check of the journal stays on for that process. Test: `LateWitnessTest`.

**Seed 151029660, an edit delayed for over 3 s.** An owner's input was blocked for 1,577 ms, which ended before a failover. The gateways had begun to reconnect 17 ms earlier, and the simulated connect waited for its whole timeout of 1.5 s.
TCP sends the SYN again after 1 s: on Linux, a connect whose first SYN a full backlog had dropped took 1.02 s. The simulated network now does so too, and the bound is unchanged. Test: `SimulatedConnectTest`.
A shorter connect timeout in the gateway would only repeat what the kernel does, and would fail on long round trips.
