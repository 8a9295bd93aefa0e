# token-expires-during-page-load: the token renewal tests depended on the machine's speed

**Cause.** Each had to open its page, and some to save a word, within the 12 s of a token. A model reproduced the failure by blocking the page's load for 12 s. Starving Firefox on one shared core did not suffice.

**Fix.** Of the tests only. If the page takes half of the token's lifetime to open, they open it again with a lifetime three times as long. The two tests that ran with the blocked load then passed.
