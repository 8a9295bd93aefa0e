# together-8: after a long reconnection, typing was saved at the end of the contract

A model tester found it on `672cf1ba`, with real processes. A copy over 100,000 entries behind got a snapshot, which the SDK reports as a replacement of everything, so the caret moved to the end.

**Fix.** A copy whose application has set a selection declines snapshots, as one with pending edits does, and maps the caret through the entries. A difference of the two contents was considered and not built: it guesses where text repeats, and needs a fallback for large changes that would be this bug again.

**Test.** The SDK's `resumed-selection.test.ts`, which fails without the fix. No browser test makes 100,000 edits.

**Cost.** Such a copy downloads and applies every missed entry. A second model tester measured, once, a keystroke that waited 40 s after 300,000 missed entries at 2 Mbit/s, while the page showed old text as saved; 0.3.0 took 0.14 s after 108,000.
That is still open, with an expected failure in the same test file. The fix stays, because misplaced typing is worse. A snapshot with the selection mapped by the server would end both.
