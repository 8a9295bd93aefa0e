# connectors-11: `close()` in a status listener left a stopped document's edits to be sent

A model tester found it in release 0.3.0. Text that the user pasted again was then saved twice.

**Cause.** The write that turns pending edits into a rejection was requested after the `status` event, and a closed writer ignores requests.

**Fix.** It is requested before the event.

**Test.** "never sends the edits of a stopped document that a status listener closes" in `web/client/test/unit/persistence.test.ts`.
