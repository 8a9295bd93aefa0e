# composition-merges-unmarked: composed text merged unmarked with changes that the screen withheld

**Found by** a model tester, in Chromium on real processes. Release 0.3.0 has it too.

A user composed `万` after `250`, while another replaced the number by `300`. The result was `300万`, and a freeze sealed it. A deletion, a move and a strikethrough of the clause were unmarked too.

**Cause.** The editor withholds the changes to the composed line. Each partial rendering and each local edit made it forget them, so `submit` got no `rebased`. The SDK's check of `rebased` also knew only inserts within a deletion and two replacements of the same text.

**Fix.** The editor keeps what remains in its buffer as one change, of the user whose change was nearest to the caret. The SDK also marks a replacement that touches an undisplayed deletion or replacement, and text that is written into an undisplayed format.

**Test.** `composition.test.ts`, "a commit after a withheld edit". Its four cases with a mark failed without the fix.
