# together-8: after a long reconnection, typing was saved at the end of the contract

A model tester found it on `672cf1ba`, with real processes. A copy over 100,000 entries behind got a snapshot, which the SDK reports as a replacement of everything, so the caret moved to the end.

**Fix.** The change for a snapshot retains the lines that occur exactly once in both versions, and the text at the selection if that does too. If the selection cannot be found that way, the copy discards the snapshot and maps it through the entries.
Until it has those, its status stays `"offline"`.

**Failed attempt.** At first, a copy with a selection declined every snapshot, and every editor has one. A second model tester measured a keystroke that waited 40 s after 300,000 missed entries at 2 Mbit/s, while the page showed old text as saved.

**Rejected.** The gateway could map the selection exactly. But a delta keeps a position only beside retained text, so every application would have needed a new call.

**Test.** The SDK's `resumed-selection.test.ts`, and the editor's `long-reconnection.test.ts`.

**Cost.** A copy whose caret is in rewritten or repeated text still downloads every missed entry, as one with pending edits does. If the caret's clause was copied and only the original changed, the caret can follow the copy.

That download breaks no promise: a client resumes from the log, a snapshot is only permitted, and the status is `"offline"` until the copy is current. On real processes over loopback, a copy whose caret was in a rewritten line
applied 150,097 missed entries in 150 ms. On a slow link it takes the transfer's own time, as any download does.
