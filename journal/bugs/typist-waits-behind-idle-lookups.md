# typist-waits-behind-idle-lookups: after a lost site, a keystroke could wait for thousands of idle documents' reads

**Found by** reading the path of a resume, after typists had paused for 7.4 s at [the three-site peak](../three-site-peak.md#the-lost-site). No profile shows that this caused those pauses.

**Cause.** Three priority inversions. An open joined the pending read of its document's head, even one that was queued in the lowest class. A gateway left an unanswered idle `Subscribe` in place when its client began to type.
And the head reads of all resuming clients shared one queue with the reads that a first keystroke needs.

**Fix.** A more urgent open starts a read of its own, and the first to end counts. A gateway replaces an idle request once the document is used. Subscriptions that expect no edit have their own task class.

**Test.** `LiveLinkTest`, `ResubscriptionTest`.
