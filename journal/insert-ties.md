# Insert ties: a continuation goes first

## Problem

Two people typed ` unless waived` and ` SAVE FOR FRAUD` at one index over a 150 ms round trip. The stored text was
`SuAnVlEe sFsO Rw aFiRvAedUD`, in 11 tries of 11. Every copy agreed, so the simulator, the benchmark's checker and the conformance test
all passed: none of them asked whether a typist's letters stayed together. The rule was "the lower `seq` goes first". A typist's second
letter ties with the other's first, and loses whenever it reaches the owner later. Weidner and Kleppmann describe the anomaly in *The Art of the Fugue*.

## Options

A model of Jupiter with pipelining, with typing and backspaces. Runs of 2,000 in which every typist's text stayed contiguous; all converged:

| Clients, round trip | Lower `seq` first | Higher `seq` first | Continuation first |
|---|---|---|---|
| 2, 30 ms | 1,801 | 1,783 | 2,000 |
| 2, 150 ms | 819 | 1,914 | 2,000 |
| 3, 80 ms | 1,165 | 1,598 | 2,000 |
| 4, 300 ms | 144 | 1,910 | 2,000 |

The second rule looks like a fix at long round trips, and is none. The third needs one bit per submitted edit. Logged entries need none, because the
owner stores them transformed, so the stored format and the fan-out are unchanged.

## Decisions

- **The client libraries decide, not the application.** Each keeps the range of its current run, two integers that it transforms with each entry.
  Any editor on the SDK gets the flag, and needs `followsOwnTyping` only for its caret.
- **A paste and Enter count as typing,** since they insert at one index. Undo and redo end the run.
- **Composition.** In an extended model, a composed edit that kept its first or its last flag split text. Backspace then a letter is a continuation although
  its first part is none; a new run is none although its last part is one. The flag is therefore that of the first *insert*. That leaves a
  continuation followed by typing elsewhere, for which neither flag is right: these stay two edits. Later typing joins the second, so the number of offline edits does not grow with it.
- **Attributes keep their priority.** Enter carries format changes, so flags could not be limited to plain inserts. Java has two priorities in its transformation.
  `quill-delta` has one, so the SDK first removes the continuation's losing attributes and then reverses it. The shared vectors compare the two methods.
- **A bridge keeps the flag of its last edit.** The extended model diverged when it used the next edit's. `RandomizedEditingTest` sets flags at random.
- **A flag cannot be withdrawn,** since the edit may be logged already. A client with flagged edits leaves a gateway that offers only level 1.
- **The caret rule is half of the fix.** A caret that stayed before all remote inserts would sit inside the other's run once the first letters had arrived.
  The cost is that an idle caret at exactly the index where someone types moves along with that text.

## Results

| Test | Level 1 | Level 2 |
|---|---|---|
| SDK, 3 typists with disconnects and lost bridges: seeds with every run contiguous | 10 of 30 | 30 of 30 |
| `bench same-position`, 40 rooms, 30 to 300 ms, an owner killed, one seed: contiguous runs | 391 of 968 on release 0.1.0 | 968 of 968 |

The simulator passed 1,500 seeds. Of 40 seeds, 3 failed when the client never set the flag, and 5 when a bridge used the wrong edit's.

A wrong guess: the first negative test expected one seed to shuffle at level 1, and that seed did not. Slow links compose keystrokes, which hides ties.

## Not covered

An insert *inside* text that its author has seen is not a tie, and splits that text as intended. An undone backspace is not a continuation, so it can return after
another's insert. A connection that opened at level 1 stays there until it reconnects.
