# No request could reject a very large suggestion

A model tester found it in 0.5.0 (access-17), with 1,000,001 suggested lines of a cell, and with 122,000 separate deletions from two edits.

**Cause.** `SuggestionResolver` held an object for each line, and refused past a million. The edit of a decision had to fit the limits of one edit, although many edits can add to a suggestion.

**Fix.** Only the first and the last line of a run can keep their newlines, so the resolver lists those, and resolves each set of attributes once. The gateway saves a larger decision in parts, from the end of the document (`ResolutionParts`). Refusing such suggestions instead would have added a limit, and a count in every node of the rope.

The parts are not atomic: a failure between them answers 503, and a repetition saves the rest. The SDK's own decisions, and restores, are still one edit.

**Test.** `SuggestionRoutesTest`.
