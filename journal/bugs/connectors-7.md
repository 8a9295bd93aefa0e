# connectors-7: an expired token saved edits after a slow open

A model tester found it on `672cf1ba`, with real processes. A session has one timer. While it opened, that was set 2 s ahead, and nothing moved it to the expiry afterwards. Sending `OPENED` now does.

**Test.** `TokenTimesTest.closesConnectionAtExpiryAfterSlowOpen`, which fails without the fix.
