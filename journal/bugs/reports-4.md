# reports-4: `admin revoke` of a non-ASCII user revoked nobody

A model tester found it on `672cf1ba`, with real processes. Without a UTF-8 locale the command reported success for a name with replacement characters.

**Cause.** The JVM decodes arguments by the locale.

**Fix.** The launcher sets `C.UTF-8` if the locale's character map is ASCII, which includes a locale that is not installed. Every command refuses an argument that contains U+FFFD. Setting UTF-8 always would have broken terminals in Latin-1.

**Test.** `ArgumentEncodingTest`; all five cases fail without the fix.
