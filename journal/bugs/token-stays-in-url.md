# token-stays-in-url: every copy put the token on the system clipboard

**Found by** a model tester. Chromium writes the page's URL beside each copy (`chromium/x-source-url`), and Firefox's print dialog printed its start. The token was hidden only between `beforeprint` and `afterprint`, so a reload during a print preview lost it.

**Fix.** The page removes the token from its URL before anything else, and the print handlers are gone. The history entry keeps it, which survives a reload, a duplicated tab and blocked storage, and gives Back the token of that entry's document. The session storage keeps it too, because entering the same address again makes a new entry without state. Local storage would have made bookmarks work, but would give the token to the profile's next user.

**Test.** `copying.test.ts`, "the URL loses its token".
