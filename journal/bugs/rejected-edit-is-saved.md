# rejected-edit-is-saved: an edit that both clients had reported as rejected was saved afterwards

A model tester found it on real processes. It was a regression from the fix of [connectors-10](connectors-10.md), and in no release. A gateway paused for 13.5 s with the edit, and the renewed token had the role `viewer`.

**Cause.** The clients rejected a viewer's sent edits themselves, after 10 s. The owner never closed that client.

**Fix.** A client rejects only edits that it has never sent, and resends the others. On a resumed connection, a gateway forwards a viewer's edit without its delta and with `baseSeq` 0. For that, an owner of any release closes the client, unless the log has the edit.
A gateway of 0.3.0 ends the connection instead, and the document stops with an unknown outcome, as it did in that release.

**A second regression.** The SDK kept its connection after a rejection. If the role returned before the next one opened, a key was saved under both client IDs. It now closes the connection, as the Java client does.

**Test.** `token-changes.test.ts`, `TokenChangeTest` and `SessionRulesTest.resentEditOfAViewerOnlyMakesTheOwnerCloseItsClient`.

**Cost.** A viewer can have closures of its own client IDs logged, within its edit rate. The SDK is offline for one reconnection after a rejection.
