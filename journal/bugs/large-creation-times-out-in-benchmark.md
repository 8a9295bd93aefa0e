# The noisy-neighbor test timed out in its setup

`NoisyNeighborCommandTest` failed once on a loaded machine, in the `PUT` of a 48 MB document.

**Cause.** The benchmark's client, not the server. That request took 3 s on four cores, 13 s beside 16 busy loops, 24 to 32 s beside 40, and 45 s or more beside 80. The nodes used 4.5 to 11 s of CPU for it in every case, and logged no warning. The client cancelled each attempt after 20 s, so no retry could finish. A retry after a lost response would also have failed, with 409.

**Fix.** `GatewayApi` extends its timeouts by a second per 400 kB of body, and the setup accepts a document that exists.

**Test.** None of its own, since it would wait for those 20 s.
