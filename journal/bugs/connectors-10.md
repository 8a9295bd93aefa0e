# connectors-10: a viewer's token stopped the document of a typist

A model tester found it in release 0.3.0. The copy received no further edit.

**Cause.** An edit that was sent before `TOKEN_ACCEPTED` arrived reached the gateway under the new role, and its `forbidden` is permanent.

**Fix.** Both clients resume after that error. Their pending edits are then [rejected](rejected-edit-is-saved.md), as are offline edits that meet a viewer's token.

**Test.** `web/client/test/unit/token-changes.test.ts` and `TokenChangeTest`.
