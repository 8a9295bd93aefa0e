# connectors-4: opening a document as a viewer discarded that user's unsaved edits

A model tester found it in release 0.3.0. An offline deletion of `not` became a rejection without text.

**Cause.** Every copy recovered records whatever its role, and took `forbidden` for a final refusal of the edits.

**Fix.** A viewer's copy leaves such records alone. A recovery that gets `forbidden`, because the token function has changed the role since, also keeps its record.

**Test.** "keeps a record for an editor's token" in `web/client/test/unit/persistence.test.ts`.

**Cost.** The edits of a user who never edits again stay in that browser, unseen.
