# A viewer was told without end that saved edits were not saved

A model tester found it on real processes before the release (check-sdk-2). A tab closed between sending an edit and its acknowledgement, and its user returned as a viewer. The status stayed `saving`.

**Cause.** `Recovery` deferred the record of a read-only role without reading the log.

**Fix.** It probes the record: a session that never sends resumes as the closed tab, and reads up to the head. If the log has all edits, under that client ID or its successor, the record no longer counts as unsaved.
It stays in the store, because a role that can edit may still owe its line format repair. The probe holds no lock, which would make another tab report `saved`.

**Cost.** One more connection for each such record when the document opens, after a snapshot, and after an entry of that client.

**Test.** "a viewer with the record of a closed tab" in `web/client/test/cluster/simulated/resubmission.test.ts`.
