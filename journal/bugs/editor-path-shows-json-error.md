# editor-path-shows-json-error: a link to `/editor#…` showed a JSON error

**Found by** a model tester in release 0.3.0, with [drafting-D14](drafting-D14.md).

**Cause.** The editor is served at `/`, and any other path got the API's `not_found`.

**Fix.** The gateway redirects `/editor` and `/editor/` to `/`. The browser keeps the fragment.

**Test.** `damaged-links.test.ts`, "a link to". Its three cases failed without the fix.
