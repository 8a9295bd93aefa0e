# shorter-link-refused-after-rotation: the editor refuses a valid link after a key rotation

**Found by** a model tester, on real processes. The JWT secret is replaced under a page with a 2 h token. The dialog refuses a new 1 h link as "not newer", and the page stays offline with its text. The same link in the address bar saves the text.

**Cause.** `AccessToken.isRenewal` compares `exp` even after the gateway has refused the current token.

**Fix.** Once the gateway has refused the current token as invalid, any other verified token of that user and role replaces it.

**Test.** `access-token.test.ts`.
