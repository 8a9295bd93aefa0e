# viewer-link-hides-stored-text: with a viewer's link, the editor did not mention the user's unsaved text

**Found by** a model tester, on real processes. A regression of the fix that keeps a record for a later editor's link.

**Cause.** The editor displayed stored text only after a failed open.

**Fix.** It also does so after an open as a viewer. The record stays. The first notice said that the text was not saved, which a second tester showed to be untrue for a tab that closed before its acknowledgement. It now says that the text is unconfirmed.

**Test.** `unsaved-edits.test.ts`, "a viewer's link displays the user's stored text", which failed without the fix.
