# A new owner left some undeclared pastes of marked text unmarked

A random test found it before the release, in up to 36 of 10,000 schedules of HTTP cuts and pastes with a new owner after each edit. A single detector marked the pasted text.

**Cause.** `OldDeletions` decided whether a paste needs a replay from the checkpoint's runs, which name only the *last* deletion of a character. The rules compare a paste with every deletion. I read that from the code, and did not trace each schedule.

**Fix.** The checkpoint summarizes the deletions that the rules themselves have recorded; see [takeover-cost](../takeover-cost.md#differences-from-a-single-detector). `UndeclaredMovesTest` compares both detectors, and failed at seed 354 before.
