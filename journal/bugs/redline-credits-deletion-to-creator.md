# redline-credits-deletion-to-creator: a redline credited a deletion to a user who deleted nothing

A model tester found it, in 0.3.0 too. One user shortened `5000` to `500`, and another restored version 1. The restore's redline showed `500` as deleted by the creator.

**Cause.** The untouched rest of a changed word was credited to the writer of the inserted character, as a deletion too. That writer made no edit between the two versions.

**Fix.** Where the inserted text was written before the compared versions, `ChangeAuthors` credits the deletion to the user who restored it. The insertion keeps its writer.

**Test.** `RedlineAuthorsTest.creditsRestorerWithDeletingWordThatRestoredCharacterExtends`, which fails without the fix. The fix adds one pass over the spans, which was not measured.
