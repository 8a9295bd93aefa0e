# drafting-smaller-finds: misleading notices, plain-text copies and links

A model tester found it in release 0.3.0. A paste's notice outlived the next paste. An export waited silently for unsaved edits. A restore of the current version announced reverted changes. A plain-text copy turned 10⁶ into `106`, and dropped strikethrough and bullets. `example.com?mail=a@b.c` became a `mailto:` link.

**Cause.** Each case was unhandled.

**Fix.** The notices follow the state, a copy has the text export's notation, and an `@` in a query or fragment does not make an email address.

**Test.** `web/editor/test/cluster/copying.test.ts`, `cluster/paste-meaning.test.ts` and `unit/links.test.ts`.
