# connectors-13: the Java client never called the application's `onEmptyEdit`

A model tester found it in release 0.3.0. `onEntry` then reported two own entries for one edit.

**Cause and fix.** `SharedDocument` handled the event without forwarding it, and now does both.

**Test.** None remains: a client that declares its edits adds no empty ones, so the event is gone.
