# record-1: a refused freeze froze the document later, and a confirmed name was lost

A model tester found it on `672cf1ba`, with real processes. A paused gateway delivered the first attempt after the retry had settled the call. [connectors-1](connectors-1.md) has the cause, the fix and the tests.
