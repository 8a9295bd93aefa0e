# redirect-limit-outlasts-return: a client stayed outside its document's cell for two return delays

**Found by** the simulator, in seed 20338910. Nothing was lost, and the client kept editing.

**Cause.** While its document changed cells, the client got four redirects in a row, and so stopped following them. Only a route without a redirect reset that count.
When it returned to its preferred gateway 40 s later, the redirect there counted as the fifth, and it waited another 30 to 60 s.

**Fix.** In both clients, a return after the delay resets the count. Gateways that disagree still cause at most three redirects and one return per delay.

**Tests.** `GatewaySelectorTest.followsRedirectsAgainAfterReturnDelay` and its equivalent in `gateway-selector.test.ts`, which fail without the fix. The seed passes with the clients' fixes alone. It was not run on real processes.
