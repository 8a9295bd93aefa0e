# resend-waits-for-own-conflict-check: the resend of a saved, conflicting edit got 429 for about 10 s

A model tester found it with two concurrent replacements of 800 kB. Release 0.3.0 answered the resend in under 0.4 s.

**Cause.** A user has one history thread. The saved edit's conflict check held it, and the comparison of the resend with its entry waited for it.

**Fix.** A resend of a client's latest edit, whose entry is at most 256 entries after its base, is compared on a content thread. It took under 0.2 s in two runs. Any other resend scans history, and so can still get a retryable 429.

**Test.** `FairShareTest.answersResendBeforeSameUsersHistoryBacklog` in the sequencer, which fails without the fix. Its first version passed either way, because the resend reached the queue before the backlog.
