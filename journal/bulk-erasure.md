# Erasing many documents

## Problem

Each deleted document had its own two compactions, and a compaction rewrites whole table files: about 58 MiB per document. With a pause of four times that duration, 10,000 deletions were an estimated 14 hours of work.

## Options

| Option | Result |
|---|---|
| Smaller table files | Not built. 10,000 random documents touch 89% of the 8 MiB files of a 36 GB store (computed), and each compaction still rewrites level 0 and the level below |
| One compaction from the first range to the last | Not built. Two deletions could rewrite the whole store, in one call without a pause |
| Merge nearby ranges (chosen) | `PurgePlan` takes every ready purge, and merges ranges whose gap holds under 128 MiB into compactions of up to 512 MiB |

A plan costs at most about one rewrite of the store, and a lone deletion costs what it did. The pause after a compaction is now its own duration instead of four times that, because a plan ends.
The purges are deleted only after the plan's last compaction, so a restart repeats the plan.

## Measurement

One run on three busy cores: 10,000 of 40,000 real-length contracts were deleted in 17 s. All their purges had ended 11 min 14 s after the last deletion, of which 10 minutes are the retention.
The sequencer wrote 0.96 GB for that, and its store of 1.0 GB shrank to 0.5 GB. A store of 2 million contracts was not tried.
