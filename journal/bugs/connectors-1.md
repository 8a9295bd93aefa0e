# connectors-1: a deletion that was refused with 404 later deleted a new document

A model tester found it on `672cf1ba`, with real processes. A paused gateway held the SDK's first attempt. The retry got 404, the caller created the document, and the gateway resumed. The same happened to [freezes and names](record-1.md), and through [a gateway's own retransmission](record-2.md).

**Cause.** The attempts of a write had no common identity, so the owner decided each anew.

**Fix.** The SDK sends one `Idempotency-Key` with all attempts. The gateway hashes it with the user, the document and the request, or draws a random key. From feature level 4, `KeyedRequests` runs one attempt of a key at a time, commits a permanent refusal before it reports it, and answers later attempts from the log.
A version's name carries its key in the same record; repeating any other success changes nothing. It covers deletions, freezes, names, restores, marks and HTTP edits, and the key also gives a creation its nonce.
If an attempt's outcome is unknown and the next is refused for its token or its rate, the SDK reports `unavailable`.

| Option | Result |
|---|---|
| A deadline in each request | Not built: safety would rest on clocks |
| Report every refusal after an unknown attempt as unknown | Not built: a delayed name would still overwrite a later one |
| Store outcomes under the document's keys | Dropped while designing: the document may not exist, an upload's expiry would erase them, and a backup would take them for a document |
| Store them beside the shard's upload index | Chosen. Shard copies carry them and backups do not |

A second model tester found that a repeated creation of over 512 KiB still got 409, because its first part was refused. The gateway now sends the completion in that case.

**Tests.** `KeyedRequestTest`, `RetriedWriteTest`, and two in the SDK's `http.test.ts`. Without the lookup, a refused deletion deletes the new document and a delayed name wins.

**Cost.** Such a write waits for its document's pending commits and for one lookup, and a refusal for a commit; the time was not measured. Each name and refusal keeps a row permanently.
