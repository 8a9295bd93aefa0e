# resaved-draft-has-suggestions: a draft that LibreOffice had only saved came back with suggestions

**Found by** saving the exports of the sample files with LibreOffice.

**Cause.** The comparison took another spelling of the same appearance for a change.

**Fix.** See [the list](../suggestion-races.md#returned-drafts).

**Test.** `ResavedDraftTest`, and `importsADeletedReferenceAsOne`.
