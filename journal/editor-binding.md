# Keeping the caret and the input method right under remote edits

The editor is ProseMirror with one node per Delta line. Remote edits are buffered and become one transaction per frame,
and lines use `content-visibility: auto`. Each of these choices broke something that only a real browser showed. The
tests are in `web/editor/test/cluster`.

## Arrow keys were lost

The browser moves the caret at once and reports it in a later task. A frame that runs in between updates the view from
the old selection, and ProseMirror writes that back. The binding now dispatches `selectionchange` before each remote
transaction. With a remote edit every 4 ms and 120 presses of Right:

| | Presses lost |
|---|---|
| Without the dispatch, three runs | 4, 8, 7 |
| With it | 0 in every run |

## Which edits must wait for a composition

The plan was to defer only edits that split or join the composing paragraph, since an earlier experiment had found
only the split to fail. I deferred every edit to that paragraph as a precaution, then switched the deferral off to see
whether it was needed. 4 of 9 cases left the provisional `ni` in the document: the split, but also an insert before the
caret, after it, and on both sides. So the planned rule would not have been enough with this binding.

Deferring all remote edits would also work, but would freeze a busy document for the length of each composition. So the
buffer is split: changes outside the paragraph are rendered and the rest stays. The cost is that another user's typing
in the same paragraph appears only when the composition ends.

## The caret cannot enter a skipped line

I expected `content-visibility` to affect only painting. Chromium's caret movement passes over skipped lines too.

| Input | Expected | Observed |
|---|---|---|
| Ctrl+End in 1,000 paragraphs | End of the last line | Its start |
| Caret at index 1000 of 2000, outside the viewport; Down | 1002 | 1998 |
| The same; Up | 998 | 102 |
| The same; Left | 999 | 998 |

The first and last lines are now never skipped. From the press of an arrow or page key to its release, the 100 lines on
each side of the caret are not either. Decorations could do that too, but would be rebuilt in every frame.

`content-visibility` also scopes CSS counters to one line, so clause numbers are computed in script and written as an
attribute that ProseMirror is told to ignore.

## A refusal must be synchronous

The binding submits an edit before it updates the view, so that a refused edit never reaches the screen. It relies on
`prepareEdit` throwing whenever `submit` would refuse. A test that queued 1,200 entries showed that the limit on pending
edits was checked only in `submit`, where the binding would have missed it and diverged. The SDK now checks it in both.
