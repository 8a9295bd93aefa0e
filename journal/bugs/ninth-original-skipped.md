# ninth-original-skipped: an edit after eight pending originals was never checked

A model suspected it in a review, and a unit test showed it. It was not run on real processes.

**Cause.** A client took no original while eight pending edits carried one, which takes 16 s or more of receiving entries without an acknowledgement. A remote entry then transformed a new edit, and no server could learn what its author had seen.

**Fix.** Both clients take up to 64 if the entry is within 32 characters of an edit that is not covered.

**Tests.** `web/client/test/unit/carrier-limit.test.ts`, which fails without the fix, and `OriginalReportTest.exceedsEightCarriersOnlyForANearEntry`.

**Cost.** More checks after a long overload of a crowded room. It was not measured.
