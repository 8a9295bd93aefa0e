# one late keystroke still filled every sequencer's heap, after images or edits throughout a formatted text

A model tester found it on real processes, in the first fix of [limits-1](late-edit-ends-sequencers.md) (check-heap-1 and check-heap-2). The replay's limit counted neither an entry's attributes, such as 600 images of 2 MB, nor the snapshot that a deletion of over 1,024 characters kept, with every leaf that later edits replaced.

**Fix.** An entry's format bytes count. A deletion keeps a copy of its text instead of a snapshot, and the copy's runs count as heap and as work. Counting the snapshot's leaves was rejected: a rope's shape depends on how it was loaded, so owners would differ.

**Cost.** A large deletion copies its text once.

**Test.** `countsTheImagesOfItsWindow` and `countsTheRunsOfDeletedText` in `DetectorLimitsTest`.
