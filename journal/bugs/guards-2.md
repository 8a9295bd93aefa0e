# guards-2: one late HTTP edit of 6 kB ended two sequencers

A model tester found it in 0.3.0. The edit set a long link on a range that later entries had split into 522,000 parts. The gateway repeated it at the next owner.

**Cause.** `Edits.rebaseEdit` encoded the transformed edit (3 GB) before any limit applied. See [guards-1](guards-1.md).

**Fix.** The rebase stops at 1,000,000 components. Of an edit past a limit it encodes only the shortest prefix that exceeds that limit. The sequencer rejects this like any other edit that is too large, with `edit_too_large`, so streams, requests and resends need no path of their own. The size in the message is therefore that of the prefix.

**Test.** `CheckCostTest` (`SPLIT_LINK_IN_LATE_EDIT`), which runs out of memory without the fix.
