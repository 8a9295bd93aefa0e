# drafting-D9: printed pages carried the start of the token

A model tester found it in release 0.3.0.

**Cause.** Browsers print the URL with its fragment.

**Fix.** An `@page` footer with the page number replaces Chromium's own. A first attempt removed the token from the URL in `beforeprint`, but Chromium still printed it. Firefox's printed header was not examined, and may still have the URL: WebDriver BiDi prints without headers.

**Test.** `web/editor/test/cluster/copying.test.ts`.
