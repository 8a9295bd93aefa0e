# paste-joins-floated-letter: a floated `A ` and `Buyer` were pasted as `ABuyer`, without a notice

**Found by** a model tester, on real processes.

**Cause.** The converter took every floated letter for a drop capital. Chromium copies neither the space at the end of a float nor the one after it, so its HTML and its plain text both have `ABuyer`.

**Fix.** A floated letter before a capitalized word or a number is separated from it. Before lowercase text it stays joined, since `A` and `greement` cannot be told from `A` and `buyer`. The paste has a notice, except for an uppercase letter other than A, E, I, O, U and Y before lowercase text.

**Test.** `paste-sources.test.ts`, "the floated letter of". Six of its seven cases failed without the fix.
