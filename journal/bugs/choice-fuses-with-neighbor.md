# choice-fuses-with-neighbor: a chosen wording fused with the next word, unmarked

**Found by** a model with a random driver of three or four writers, on real processes. A conflict that ended in a newline was moved with its line. Its wording without that newline then joined `End`.

**Cause.** A choice ended its conflict, although the wording had another neighbor than its author saw.

**Fix.** A choice that removes a word boundary at an end of its passage leaves the conflict open, without wordings. The driver's three seeds now pass.

**Failed attempt.** Requiring a boundary after every choice failed `MarkPropertyTest`, in which a passage is a part of a word from the start.

**Test.** `FusedChoiceTest`, which fails without the fix.
