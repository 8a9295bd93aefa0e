# reload-after-restore-loses-text: the editor advised a reload that discards the only copy

A model tester noted it. After a restore from a backup, an open window said "Reload the page", although only it had the text that was saved since the backup.

**Cause and fix.** Only `document_not_found` had the warning to copy the text first. `generation_mismatch` and `future_seq` now have it too.

**Test.** The editor's `error-messages.test.ts`.
