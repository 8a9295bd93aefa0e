# upload-waits-behind-entries: in a busy room, an edit with 30,000 replacements stayed unsaved

A model tester found it. On real processes, with 1,400 edits/s for 40 s, the edit was saved after 86 s, and its copy converged 50 s after the typing had stopped.

**Cause.** Transforming an entry past that edit takes the SDK about 1.5 ms, so its backlog grew. Each `UPLOADED` waited in that backlog, and the next part of the upload waited for it.

**Wrong guess.** It was first recorded as a lack of client CPU only. A trace showed that 48 of 293 KiB were confirmed when the load ended.

**Fix.** `UPLOADED` precedes the backlog. At the same rate, the edit was then saved after 2.6 s, and the copy was current when the typing stopped.

**Test.** The SDK's `upload-backlog.test.ts`, which fails without the fix.

The cost per entry is in [entry-scans-pending-edit](entry-scans-pending-edit.md).
