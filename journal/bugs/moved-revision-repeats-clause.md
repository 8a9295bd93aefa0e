# moved-revision-repeats-clause: an author who chose its own wording twice got the clause twice

**Found by** a model tester in Chromium. One user pasted a revision over a clause offline, while another moved it. Both conflicts offered the revision, so "You wrote" in each left the clause twice, unmarked.

**Cause.** A wording that would repeat moved text was withheld only if its side had not replaced that text, because it might have moved it too. A revision replaces it and keeps it.

**Fix.** `Move.Finder.revertsHalfOfMove` also withholds a wording that has over half of the moved text in place. The revision is then offered only at the new position, as in 3 of 3 runs on real processes.

**Test.** `MovedRevisionTest` fails without the fix.
