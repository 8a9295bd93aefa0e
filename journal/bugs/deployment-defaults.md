# deployment-defaults: load balancer defaults, a `noexec` volume and a slow key set stopped users

**Found by** a model tester, on real processes.

| What showed | Fix |
|---|---|
| Behind HAProxy with HTTP/2, a browser opened only 100 documents | Both load balancers allow 1,000 streams |
| nginx refused 9,000 bytes of cookies | Its header buffers have the gateway's 16 KiB |
| A sequencer did not start on a `noexec` data volume | It then loads RocksDB's library from a temporary directory, which it deletes at once. Always doing so would break machines with a `noexec` temporary directory |
| A gateway never got a key set that took 2.5 s | The fetch continues for 20 s, and a later caller takes its result. A longer wait would let unknown key IDs occupy both threads that verify tokens |
| `//#…` and a link without its `#` showed the API's JSON | They redirect to the editor |

**Tests.** `JwtVerifierTest` and `HttpServerTest` cover the last two, and `load-balancers.test.ts` the cookies and HAProxy's streams; those tests fail without the settings. `noexec` and nginx's streams have only the tester's scripts.
