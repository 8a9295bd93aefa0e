# api-17: a repeated PUT reopened a dismissed conflict

Two model testers found it in release 0.3.0. A mark joined another, that one was dismissed, and the first request was repeated.

**Cause.** The ID of a mark that joined another was recorded nowhere. Neither was that of a dismissal that overtook its mark.

**Fix.** Both IDs are logged as removed, which costs one small record each.

**Tests.** `MarkPersistenceTest.ignoresARepeatedMarkThatHadJoinedADismissedOne` and `ignoresAMarkThatItsDismissalHasOvertaken`.
