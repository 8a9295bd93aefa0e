# Reviewing conflicts by what people meant

A model that wrote none of the conflict code reviewed it on a local cluster, through TCP relays that delay, cut or silence one direction of a link. The text was from public model agreements.

## Method

| Check | Size | Oracle |
|---|---|---|
| The reported faults and their relatives, in Chromium and Firefox, with key and mouse events (HTML pastes were synthetic events) | 18 scripts | Read case by case, with screenshots |
| Chosen cases in the SDK, over HTTP and with the SDK of 0.2.0 | 44 | Read case by case |
| Two or three SDK users change one sentence key by key, in twelve ways. At least one is offline | 300 seeds, then 400 new ones | A word that no user's version has must be marked. A wording is a slice of its user's version. A choice saves that version. Copies list the same marks |
| The same, all online, at 20, 200 or 700 ms each way | 240 seeds | The same |
| Three browsers retype amounts: online, offline, in a tab that closes, or without a downlink, while the owner or a gateway is killed | 16 rounds | The amount is one that was typed, or marked. A freeze is refused. A resolution gives a typed amount |
| Ordinary editing of neighbouring clauses, with undo, joined lines and disconnections | 100 documents, 14,620 edits | No mark |

Each fix has a test in the repository. The drivers were not kept: their timing is real, so a seed does not repeat exactly.

## Findings

The reported faults were gone as written; the backup of a large document, the Java client and pasted footnotes were not tried. With two users, of whom one was offline, the only random failure was the reverted deletion below. The rest needed a third user, a slow link, or an action after the merge.

| Fault | Fix |
|---|---|
| A third user's conflict offered the earlier merge as a wording: `370` from `350` and `270`. Choosing it ended both marks | A passage with another open conflict offers only the late author's wording, also if that conflict has only a mark |
| On a slow link, wordings were half typed: `505,00` | None are offered if the two sides' entries alternate, or if an author types on |
| Cutting, dragging, or deleting and restoring a clause ended its conflict, and a freeze accepted `300500` | The mark follows an insert that has its text. The first fix reopened a conflict that a deletion had resolved, in any later paste with that word; now only a deletion with context awaits a paste |
| A deleted `not` came back unmarked if the other side deleted the clause and undid that | Text that equals the base is neither side's wording |
| Late inserts gave `60 30 days` and `not unlawful` | Both are conflicts |
| One deleted `30 ` while another retyped `30`: `44days`, unmarked | A shared deletion makes the SDK watch both sides of the word |
| Online, a freeze or a closed tab within 2 s lost the mark, and a resolution within 2 s got a new one | A word that both replaced is marked at once. A resolution ends the watch |
| Online, a dragged clause, a deleted line's start and joined lines had no mark | The owner checks edits of any age around a deleted newline |
| An edit was logged, its acknowledgement was lost, and the tab closed. The recovery attached the original to an edit that it never sent | An original can name another client of its user. An empty edit under the old ID was rejected as an option: it could take the number of an edit that is still in flight |
| Refusing the wordings of the SDK of 0.2.0 also dropped its mark | The mark is stored, without them |

| Seeds that fail | Before | After |
|---|---|---|
| Offline, of 300: text unmarked, or a deletion lost | 4 | 0 |
| Offline, of 300: a wording with a word that nobody wrote | 24 | 3 |
| Online, of 240: text unmarked, or a deletion lost | 21 | 8 |
| Online, of 240: a wording with a word that nobody wrote | 23 | 8 |

Of the 400 new offline seeds, none merged to unmarked text, 4 had such a wording, and in one a choice left text unmarked. All five had three users. The browser rounds and the ordinary editing had no failure.

## The second pass

The review left five faults. The same drivers checked these fixes.

| Fault | Cause | Fix |
|---|---|---|
| A choice discarded a third user's typing | Only an author's typing removed the wordings, and the SDK kept wordings that the owner had removed | Any insert in the passage removes them. The SDK withholds them from that entry on, without waiting for the owner |
| A choice ended another conflict | To that mark, it looked like retyping | The marks follow each entry together, so they know a choice. A mark without wordings joins one with wordings only if it names no other user |
| A wording held several users' merge | Theirs was a real version, but nobody's | It is offered only if one user made it, or replaced all of it last. This replaces the rule that waited for the clients to report the merge |
| A wording held half a word | The base, or the batch, ended between two keystrokes | The owner finds each author's last caret in the base, and offers no wording if that author continued a word there which the other side kept. Typing on behind moved text also removes its wordings at the new position |
| A later paste restored a deleted word | The check saw a deleted clause, which is no conflict | It stores an ended mark that awaits a paste, as a conflict that was cut already did |
| `neversolely` | A typist's space reset what the SDK knew of the word | The SDK follows one index between the two runs, and reads two characters there once no edit has touched it for 2 s. Marking at the end of each word would mark every pair of typists |
| A choice within 2 s of another user's edit got a new mark from that user's SDK | Its watched word was still concurrent | Whoever replaces a whole word has seen it |

| Seeds | Text unmarked, or a deletion lost | A wording with a word that nobody wrote | A wording under the wrong name |
|---|---|---|---|
| The 240 online ones, before | 8 | 8 | 1 |
| The same, after the first fixes | 0 | 0 | 0 |
| The 400 offline ones, before | 1 | 4 | 13 |
| The same, after the first fixes | 0 | 1 | 1 |
| 480 new online ones, after more fixes | 2 | 6 | 0 |
| Another 480 online, after more | 4 | 2 | 0 |
| Another 480 online, on the final code | 6 | 1 | 0 |
| 600 new offline ones, on the final code | 0 | 0 | 0 |

Zero failures on the known seeds was a wrong reason to stop: new seeds showed batches that end amid Backspaces, or before a space.
Withholding costs wordings mainly online. In the last runs, all 295 marked seeds of two users with one offline offered a wording, and 42 of 227 online ones did; the latter was not counted before.
Ordinary editing, 14,357 edits in 100 documents, still had no mark.

## What remains

- Online, one user's prefix and another's suffix fuse to a word without a mark: `reUSDs`. That is every unmarked online seed above, after the fixes. Late `not` and `never`, as two words, get none either.
- A wording can hold a word that its author saw fused to the next line, after another user deleted the line under its caret.
- At a round trip of 1.4 s, two users who both backspaced in `30` got the wording `7`, without the digit that its author had left. Probably the base had the other's first Backspace.
- An edit whose acknowledgement was lost is checked only when its browser opens the document again.
- The redline credits a chosen wording, and a moved clause's original text, to the user who chose or moved it.
