# clients-2: a paste halted a gateway

A model tester found it on `672cf1ba`, with real processes. One reader's user had used up its memory share, and another user pasted 200 kB. The gateway halted with `ConcurrentModificationException`.

**Cause.** The refused reservation closed the reader, which removed it from the list that `FanOut` was iterating. Releasing one reader's reservation can also close another reader, which inherits its cost.

**Fix.** The list is copy-on-write, so every loop has a snapshot, and a closed reader is never writable. The readers' indexes and `copyReaders` are gone. `DocumentLog`'s listeners had the same shape, with a backward loop that was safe only for self-removal, and got the same list.
Detaching a closed session in a later task was considered and not built: the snapshot loader and the entry fetcher choose their next payer at once, and would choose the closed session again.

**Test.** The gateway's `FairShareTest.deliversLargeEntryToOtherReadersWhenOneIsRefused`. Without the fix three positions throw, and the fourth skips a reader.

**Cost.** An open or a close copies the document's reader array; not measured by itself.
