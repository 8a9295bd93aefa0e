# redirect-doubles-return-delay: a redirect counted as a return, and doubled the delay of the next one

**Found by** the simulator, in seed 30281658: an editor was outside its cell 65 s after the faults. Nothing was lost.

**Cause.** The rest of [return-delay-after-faults](return-delay-after-faults.md). The client's first gateway lost a comparison, and a redirect sent it back there 2 s later. It opens that connection like a return, so the next loss doubled its delay.

**Fix.** In both clients, only a return after the delay counts.

**Tests.** `GatewaySelectorTest.redirectToPreferredGatewayDoesNotDoubleReturnDelay` and its equivalent in `gateway-selector.test.ts`, which fail without the fix. The seed passes with the clients' fixes alone. It was not run on real processes.

**Wrong guess.** That the seed had the cause of [redirect-limit-outlasts-return](redirect-limit-outlasts-return.md). Its count of redirects was 0.
