# guards-8: queued marks ended a gateway

A model tester found it on `672cf1ba`, with real processes. A connection that did not read could queue 256 `MARKS` messages of 580 kB each, because the queue was bounded by count. [guards-7](guards-7.md) has the fix and the test.
