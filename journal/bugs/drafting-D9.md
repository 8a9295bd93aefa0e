# drafting-D9: printed pages carried the start of the token

A model tester found it in release 0.3.0.

**Cause.** Browsers print the URL with its fragment.

**Fix.** An `@page` footer with the page number replaces Chromium's own. A first attempt removed the token from the URL in `beforeprint`, but Chromium still printed it. Firefox ignores that footer, and needs the first attempt: a silent print to PDF had `#token=eyJhbGciOiJIUzI1N...` in its header without it, and no token with it. WebDriver BiDi prints without headers, so the test checks the URL during `beforeprint`.

**Test.** `web/editor/test/cluster/copying.test.ts`.
