# One check for past versions

## Problem

Each HTTP route decided which version it could read, and testers found four that forgot (access-1, access-12, access-13, assumptions-1). A lagging gateway took its own head for the current version (access-15). `HistoryFromTest` had missed all of them: it sent a fixed list of requests, none of which contained a guess.

## The oracle

`NoninterferenceTest` builds two documents that differ only in hidden text, values, comments and authors. One reader sends both the same random sequence of every route and stream message, and **its guesses are the first document's secrets**. A new route fails the test until it has arguments.
All 6 seeds fail on 0.5.0, and 200 other seeds pass now. It found two leaks that no tester had:

- With an `Idempotency-Key`, the generation contained a hash of the creator and of the first 16 KiB of version 1. A reader who can guess the key could test guesses of both offline. The nonce now depends on the key and the URL alone; the owner compared the user and the content anyway.
- The quote of *anybody's* earlier thread confirmed guesses, so refusing threads on hidden versions would not have been enough.

## The check

Every request of an HTTP call passes `VersionAccess.authorizeRequest`, which refuses a version or overwrites the request's first version with the token's. A request type without a rule throws. Routes have no other way to the owner.

| Option for a suggestion on an earlier version, without the history permission | Verdict |
|---|---|
| Refuse it | No. Any concurrent keystroke would fail an HTTP suggester |
| Permit versions that were current after the JWT's `iat` | No, by reading. A saved request that is repeated with a renewed JWT would get 403 |
| Derive the edit from a version without the hidden values | No, by reading. A repeated acceptance would get 404 |
| **Refuse if the request or the derived edit has a text value** | Chosen. Before, only the derived edit counted, and an equal guess made it empty |

Such a caller can still confirm the ID of an earlier suggestion. Its resumes name the authors anyway.

## Quotes

An insert is compared with a quote only if its user may read the last version that had *all* of the quote, or made the first deletion from it. The anchor records that deletion; 0.5.0 looked at the last one. A quote that was deleted before its thread was started is compared only with a restore of a version before that deletion ([thread-activity](thread-activity.md)). Suggested text is never compared, because an editor who imports a returned draft inserts the other side's guesses.
These rules are functions of the log, so they cover stored quotes without a migration. A checkpoint of 0.5.0 lacks the first deletion, and is replayed from the threads' origins once.

Taking the quote from the version before the last deletion would be exact too, but loses a thread whose text was deleted key by key, and reads a version for each emptied range.

## Lagging gateways

An open waits until its stream has reached `historyFrom`, or the owner's head as of the token's issue time. That costs a round trip if the JWT is newer than the stream's last confirmation; one request serves all waiting sessions. On loopback, the median open with a new JWT took about 4 ms with and without it. A first open rounds `iat` up, because it counts whole seconds.
Raising the stream's head from the answer would need no waiting, but would move every reader of a busy document to fetched pages.

## What else was tried

| Visible in 0.5.0 | Result |
|---|---|
| When the document was created | Closed: an earlier `time` gets 403, like a hidden one |
| Earlier shared threads | Closed if all of their text was deleted or replaced by `historyFrom`. Hiding every earlier one would silently drop comments that were written for the other side, and all discussion at each new `historyFrom` |
| Whether it ever had a thread or a conflict | Open. Sending the requests to list at every such open was built and removed: a new subscription repeats them only if there are any |
| Open conflicts | Open. They are on the shared text, and prevent its freeze |
| Keys of formats, with IDs | Open. A key must reach a client whose own version has it, and the mask does not know that version's attributes |
| Text between two JWTs at level 4 | Closed on gateways of this release. A resume token without times counts as interrupted, unless the JWT covers the entry after its version. The cost is more marks without wordings, at level 4 only |
