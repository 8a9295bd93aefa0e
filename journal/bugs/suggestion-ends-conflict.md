# A suggestion ended a conflict, and its rejection did not open it again

**Found by** a model tester of release 0.5.0 (access-2). A suggested word between the parts of the merged "90 months" ended the mark, and a freeze sealed that text after the rejection.

**Cause.** The detector took a suggested insertion, and its removal, for a rewrite of the characters beside it.

**Fix.** A hunk that inserts and deletes only suggested text ends only the faults of suggested text. The conflict also outlasts the acceptance, until a user keeps it.

**Test.** access-2 in `web/client/test/regressions/suggestions.test.ts`.
