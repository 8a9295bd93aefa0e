# Stale view state, and edits that the user did not make

Copies converged, yet the editor saved text that nobody wrote. Each case had one of two causes: something held a
position, a slice or a DOM node across a remote edit, or ProseMirror changed more than the selection. The tests are
`stale-state`, `moving-text` and `keys-and-links` in `web/editor/test/cluster`, and `replace-lines`, `word-diff` and
`line-format-repair` in `test/unit`.

## Mouse selections

With lines arriving above, 13 of 26 drags over four words grew into earlier clauses. Both ends can go wrong: the text
moves under the pointer, and ProseMirror recovers its anchor from screen coordinates if the document changed on both
sides of it. Mapping the anchor would fix only one end. Scrolling to compensate fails in a document that is too short to
scroll, and for an insert in the same line. So remote edits wait in the render buffer while the button is down.

Drag and drop does not wait, because the user should see what they move. The drop reads the text again instead of
using ProseMirror's slice from the start of the drag. My first version read the selection, but a selection never grows
at its ends: if the 100 of `Pay 100` is retyped as 250, it holds `Pay 2`. The dragged range is now tracked by itself.

## Enter, then a letter

This looked like a race with remote edits. It needs none. The new line has `content-visibility: auto`, Chromium skips it
until the next frame, and a letter typed into a skipped line leaves the caret before that letter. Lines out of 50 that
read `bca` instead of `abc`:

| | Keys sent one after the other | Both keys sent at once |
|---|---|---|
| `content-visibility: auto` | 18 | 50 |
| `visible` | 0 | 0 |

The caret's line is now always exempt.

## Which replacements are diffed

Diffing every replacement is wrong. If a user pastes one clause over another and the edit retains their common words, a
concurrent deletion of the old clause removes those words from the new one. A diff by characters is wrong too: 100 to
250 and 100 to 300 would share a 0. Only changes that ProseMirror reads from the DOM are diffed, since only there is the
range a guess, and by words. Lines are paired first, so that corrections at both ends of 20,000 lines stay cheap.

## A format and a concurrent Enter

A line's format is on its newline, and Enter inserts a newline before that one. I considered three designs, and built
only the last.

| Design | Why or why not |
|---|---|
| Enter at a line's end inserts after the newline | Ten lines, but no edit may follow the final newline, which is where drafting happens. It also ties with typing at the start of the next line, and does nothing for a split within the line |
| The transform moves the format | It would need the document's text to know that both edits concern one line, and a protocol change |
| The client that is logged second repairs | Covers every split. The repair only sets attributes, so it is idempotent. Others see the wrong line formatted for one round trip |

The repair needs the later edit to come from an open editor that renders before the acknowledgement. It is missed for
edits recovered after a reload, and during a mouse selection or a composition in that line. After a lost
acknowledgement, a deliberate format of the new line can be taken for a concurrent one.

A concurrent join still loses the format of the first line, whose newline it deletes. Deleting the second newline instead
would fix that, but Enter followed by Backspace would then replace the original newline and lose the format in a more
common case.

## Extensions on a read-only page

ProseMirror ignores mutations while read-only, and later writes into text nodes that an extension has split: the viewer
read `The fee is 250 per month.100 per month.` Redrawing changed lines is not enough, because a change of only the line's
format reuses its text nodes. Redrawing everything costs the whole document in each frame if the extension highlights
again. The binding instead reverts the recorded mutations before its next update.

## Paste

`replaceRange` moves line formats so that a slice fits, which a flat schema never needs. One function now builds the
step for paste, drop, Enter and typing over several lines: a line that keeps unselected text keeps that text's format.

`<del>` is omitted from every source, not only Word. Markdown renders strikethrough that way, so that text is lost too,
but the user is told, and keeping it would make a deletion part of the contract. Footnotes are kept and reported, since
they are content.
