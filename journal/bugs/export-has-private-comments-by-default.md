# an export through the API had the side's private comments by default

A model reviewer found it in the manual of `3758fb5e` (JS3). The default of `comments` was `all`, so a backend that sent an export to the other side disclosed them.

**Fix.** The default is `shared`. The editor always passed the parameter.

**Test.** "exports private threads only to their side" in the SDK's `comments.test.ts` now requires the default export of one side to equal the other side's.
