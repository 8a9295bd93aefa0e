# return-delay-after-faults: a client stayed outside its document's cell after two faults

**Found by** simulator seed 42, after a new message had changed its schedule.

**Cause.** The delay before a return doubles if the preferred gateway loses another comparison. Losses 30 s apart were taken as proof that the client had returned
by its timer in between, but here a fault of the other gateway had sent it back.

**Fix.** Both clients count a further loss only after an attempt to return.

**Tests.** That seed, and the return test of each gateway selector.
