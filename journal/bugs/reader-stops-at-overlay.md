# reader-stops-at-overlay: a conflict check failed on an entry that existed

Simulator seed 46 found it, after an unrelated change had shifted its schedule. The check failed with "lacks the entry", and was repeated a second later.

**Cause.** A reader's store snapshot opens after its overlay is copied, so `readHead` could name a later entry than the overlay's last. `visitEntries` read the store only up to the overlay's first.

**Fix.** It continues in the store after the overlay.

**Test.** `DocumentApplierTest.readsThroughTheHeadOfAStoreThatHasPassedTheOverlay`.
