# renewed-certificate-not-loaded: a gateway served its expired certificate, and stayed ready

**Found by** a model tester, on real processes.

**Fix.** `ClientTls` reads both files every second, and loads them when their digest changes and a handshake in memory succeeds. Polling also covers the symbolic links that Kubernetes and ACME clients swap. Every node exports the remaining time of its certificates, and fails `/readyz` after it. Cluster credentials are still replaced by rolling restarts.

**Tests.** `ClientTlsTest`, `alerts.test.yaml`.
