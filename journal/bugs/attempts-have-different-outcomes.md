# attempts under one Idempotency-Key had different outcomes

**Found by** a model tester on real processes (features-8), with another request between them.

**Cause.** The owner logged no success of a mark, a dismissal or an import of comments, and skipped the lookup in a deleted document. The gateway's read of a base version had no key.

**Fix.** Those successes are logged, without text. A deletion finds its logged refusal behind the tombstone, and a base version is read under the key.

**Test.** `RepeatedRequestTest`.

**Limit.** The success of a mark commits after the mark. If the owner fails between the two and the document is then frozen, the repetition gets 403.
