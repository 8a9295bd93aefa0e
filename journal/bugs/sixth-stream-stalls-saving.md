# sixth-stream-stalls-saving: behind a proxy with a login cookie, a sixth tab stalled the other five

It was a documented limit of 0.3.0. A model reproduced it in Chromium: keystrokes waited 5 and 18 s.

**Cause.** Streams with cookies share a browser's six HTTP/1.1 connections with the requests that carry edits.

**Fix.** Such a stream needs one of five Web Locks, unless the origin has answered with HTTP/2. Keystrokes then took at most 54 ms in Chromium and 114 ms in Firefox, over 30 s each.

**Failed attempt.** The first version read the protocol of the page's own response, which is empty if a service worker gave it.

**Test.** "five HTTP streams pass a proxy" in `web/editor/test/cluster/http-streams.test.ts`.

**Limit.** Web Locks need HTTPS or localhost.
