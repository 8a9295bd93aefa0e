# An independent review of the editor

The reviewer was a model that had written none of the editor. It read the code, and drove three browsers with a script.

## Method

Two Chromium windows and one Firefox window edited one contract on a local cluster, over round trips of 40, 150 and 300 ms, with real key and mouse
events. In each round, up to three users acted on two neighboring clauses: insert, append, replace, delete and undo, split, join, format, or add, delete
or move a clause. Links were delayed, held, dropped, or dropped until a reload, and one session killed the owner every four minutes. Every word was unique,
so a round without a conflict notice could be checked for invented, doubled, lost and resurrected words and for misplaced formats.

| Build | Minutes | Rounds | With a notice | Flagged without one |
|---|---|---|---|---|
| Before the review | About 9 | 80 | 17 | 11 |
| After the first fixes, two sessions at once | 16 each | 300 | 69 | 5 |
| Final, two sessions, with more new clauses | 5.5 each | 99 | 12 | 4 |

The first session ran for 21 minutes, but after 80 rounds its clauses were too long for the script to choose, and the rounds were empty. I noticed only
because the counts stopped growing. Later sessions start a new document every 20 rounds and count failed actions. Some flags are the script's own
errors, such as cutting the last line, which has no line end, or a click at coordinates that a remote edit had moved. Of the final four, one is an append beside a join (see below), and in two the
script had selected other text than it meant to. In the last, typing landed one line below its target, which fits such a click; I did not confirm that.
No round failed to converge, and no other lost word was traced to the product.

The examples of letters at one index, `250`, `10` and the double undo were repeated between Chromium and Firefox, and behave as documented. 42 variants of a
text and of a Word fixture (encodings, line ends, byte order marks, no-break spaces) were pasted through the real clipboard, and the text was also sent
over HTTP. Only white space that the variant added differed, and terminal color codes leave `[32m`.

## Fixed

| Fault | Found by | Fix |
|---|---|---|
| Words appended to a clause landed at the end of a clause that someone added after it; two new clauses swapped levels; undoing an indent outdented the other user's clause | Reading, session | Lines keep their newlines |
| Two users deleted one clause, one with the line end before it and one with that after it, and its neighbors were joined | Session | The same |
| A join lost a concurrent format; recovered edits were not repaired | Known | Three-way repair |
| A deletion in a moved clause had no effect, and two moves doubled it | Session, reading | A conflict at the new position |
| `25000` from two added zeros, `not not`, `bindingin`, and a paragraph glued to the next one after a join or a removed empty line | Reading, session | Rules in `collision.ts` |
| The other user's wording lacked a neighboring word that was saved earlier, so choosing it deleted that word | Another helper | A saved word is in both wordings |
| A freeze ignored open conflicts | Known | The dialog lists them, through `?all=true` |
| A paste during a composition bypassed the filter | Known | The composition is committed first |
| A restore's words were credited to the restorer | Known | Authors are tracked from the creation to the restored version |
| No numbering shortcut on German layouts | Known | Ctrl+Alt+4 |

## Lines keep their newlines

Enter at a line's end inserted before that line's newline, which gave the newline to the new line. `editor-stale-state.md` rejected inserting after it,
because of the final newline and the tie with typing at the next line's start. But the old form has the same tie with typing at the line's end, which is
far more common, and there it moves text, which no repair of formats can correct. The new tie is decided: whole lines are sent as a continuation, so they precede
a concurrent prefix in either log order. To keep that flag, such an edit is not composed until 200 edits are pending.

The last line, and splits and joins within a line, still need a repair. The binding's version tracked splits against formats, and nothing else. The
SDK's version identifies each merged line by its first old character, and merges that line's format in the base, local and remote versions. It is off for
scripts, whose edits of a newline mean what they say. A recovery has no content, so its record holds the changed lines and their neighbors; for 400 seeds it
gives the same result as an open tab.

Wrong guesses:

- A new line was identified by the newline before it. For a line inserted before another user's empty line, that swapped their formats. My example tests passed; the
  second session found it, twice. It is now a property test.
- Storing only the changed lines was not enough for a recovery: seeds 25 and 131 join them to the previous and the next line.

## Not fixed

- **A later-logged edit from HTTP or the Java client raises no notice** (reproduced: `300500`). An entry does not carry its `baseSeq`, so a client cannot tell a
  rebased insert from one that was meant to be there. Either the owner stores a conflict when it rebases a replacement past another, or entries carry the base,
  which changes the stored format.
- Two different inserts can run into one word: `unnot liable`, or `and costsare due` after a join. A rule for that would fire throughout the typing of two users at one word's start.
- In the last line, appended words can still land in a line that someone adds. Two presses of Enter there within one round trip of a concurrent format leave
  the format on the new lines too: each client repairs the other's unrepaired state. My first timing test had that case, and it now has one Enter.
- Text typed in a range that is concurrently struck through or made bold does not get that format.
- `POST /freeze` itself ignores conflicts, and one that is reported between the dialog's check and the freeze is missed.
- Two typists who begin alike at one index see a conflict until their words differ.

## Tests that others had changed

| Test | Finding |
|---|---|
| Stopped page | Had lost "typing is refused"; restored |
| Error pages | Had lost "no editor is displayed"; restored |
| Redline | Had lost the titles that name the authors; restored |
| Arrow keys | No longer crossed a wrap; restored for Chromium |
| Random keys, overlap title, undo grouping, server rejection | As strict as before |
| Presence expiry, 80 to 84 s | Follows the longer check interval |
| Two upload tests in `connection.test.ts` | Removed with their mechanism; `sending-policy.json` covers uploads |
| Double undo | Failed in Firefox, which ignores End in a window without the focus; it now takes the focus |
| `memory.test.ts` | Takes 21 s on two busy cores. It has its own timeout, and unchanged assertions |
