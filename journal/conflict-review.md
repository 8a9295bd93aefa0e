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

## What remains

- Online, inserts at one index can join to a word without a mark: `neversolely`, or `un` before a word that is deleted with its space. So can late `not` and `never`, as two words.
- A word that is deleted in a cut clause returns unmarked if the paste is logged after that deletion.
- A wording can still hold a merge or half a word: where one of three users moves or deletes the clause, or where two type over one word at a round trip of 1.4 s. The passage is marked.
- A wording that several others changed bears the name of the last. A choice also ends another conflict within its range, and discards what a third user has since typed there.
- An edit whose acknowledgement was lost is checked only when its browser opens the document again.
- The redline credits a chosen wording, and a moved clause's original text, to the user who chose or moved it.
