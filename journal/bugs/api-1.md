# api-1: a moved conflict landed on another number, and a freeze sealed the merge

A model tester found it in release 0.3.0, over HTTP and without a fault. A line with a conflict was cut and pasted, and the merged text also occurred earlier in it. The mark went to that occurrence, or was dropped if that was inside a longer number.

**Cause.** A mark whose passage was deleted searched each later insert for the first occurrence of its bare text.

**Fix.** At the deletion the mark stores a `CutPassage`: up to 64 deleted characters on each side, which occurrence of its text it was, and how much of that context any other occurrence shared. `PassageSearch` ranks the occurrences in an insert by their context, and separates equal ones by their order.
Only an exact match keeps the wordings; a doubtful one marks every candidate without them. Resolved marks follow their text in the same way, so an undo still reopens them after a move. The context is stored from feature level 4.

Three more losses had this cause: a cut of over 50 conflicts, a replacement around a mark of over 256 characters, and the undo of a deletion that reached into one end of a passage.

**Tests.** `MarkPropertyTest` compares the marks with a tagged model through moves, revisions, choices, undos, reloads and repeated additions. It failed before the fix, and passed 20,000 seeds after it. `MarkPersistenceTest` and `MarkTableTest` have the single cases.

**Wrong guesses.**

- Requiring 16 equal characters on each side of a passage in a revision. A changed word nearby then cost the wordings, although the order of the occurrences left no doubt.
- Letting a retyped passage await a paste. One undo then drew 50 marks with equal text to one word. An insert now takes only the latest of several equal cuts.

**Cost.** A deletion around a mark reads one version, off the event loop. The searches of one entry share a meter, past which the whole insert is marked. Neither was timed.
