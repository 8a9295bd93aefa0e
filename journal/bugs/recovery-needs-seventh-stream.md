# recovery-needs-seventh-stream: with six documents on HTTP streams, stored edits were not saved

A model tester found it in Chromium. The status stayed `"saving"` until another tab closed.

**Cause.** A recovery has a connection of its own, and a browser allows six HTTP/1.1 streams to a host.

**Fix.** If a recovery cannot connect while its document is on an HTTP stream, the document gives up that stream until the recovery ends.

**Test.** "the sixth tab on HTTP streams" in `web/editor/test/cluster/http-streams.test.ts`.

**Cost.** Such a recovery first waits for one attempt's timeout of 3 s, and its document is offline while it runs.
