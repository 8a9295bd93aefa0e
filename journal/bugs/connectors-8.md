# connectors-8: a gateway's drain disconnected every typist on an HTTP stream

**Found by** a model tester, on real processes of 0.3.0. After SIGTERM, 6 of 6 typists on HTTP streams went `offline`, and a save took up to 566 ms. No edit was lost.

**Cause.** The drain closed the port and ended keep-alive, so a stream's next `POST /v1/stream-messages` had no connection.

**Test.** `HttpStreamTest.drainServesStreamUntilItsClientHasLeft`.

**Fix.** The port closes once the last HTTP stream has left, and requests for a stream keep their connection.

**Cost.** Until then, a new client gets `unavailable` instead of a refused connection. `/readyz` fails from the start of the drain.
