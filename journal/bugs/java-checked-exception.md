# java-checked-exception: the Java client hung after a callback threw a checked exception

A model tester found it on real processes. Lambdas in Kotlin, Scala and Groovy can throw one. After a listener's, no later future completed; after the token supplier's, the next token was up to 75 s late.

**Cause.** The calls of listeners, edit functions and the token supplier caught only `RuntimeException`.

**Fix.** They catch `Exception`.

**Test.** `LatticeClientTest.checkedExceptionOfACallbackLeavesNoFutureIncomplete`. It does not cover the token supplier.
