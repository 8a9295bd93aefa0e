# api-4: a conflict that ended before it was stored never reopened

A model tester found it in release 0.3.0. A merge was reverted within 200 ms, a restore brought it back, and the freeze succeeded.

**Cause.** `MarkTable` discarded a new mark that had ended by the time of its round.

**Fix.** It keeps such a mark like any other ended one. `MarkPropertyTest` adds its marks in a random later round; see [api-1](api-1.md).
