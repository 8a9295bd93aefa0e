# connectors-10: a viewer's token stopped the document of a typist

A model tester found it in release 0.3.0. The copy received no further edit.

**Cause.** An edit that was sent before `TOKEN_ACCEPTED` arrived reached the gateway under the new role, and its `forbidden` is permanent.

**Fix.** Both clients resume after that error. As viewers they send nothing, and reject their pending edits: at once if none was sent, and otherwise after 10 s, in which earlier ones can be acknowledged.
The same rule covers offline edits that meet a viewer's token, and needs no change of the gateway.

**Test.** `web/client/test/unit/token-changes.test.ts` and `TokenChangeTest`.

**Limit.** A viewer cannot close its client ID at the owner, so an edit that is delayed for over 10 s can be saved after its rejection. The rejection's message says so.
