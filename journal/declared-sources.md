# Declared sources in the editor, the Java client and redlines

**Problem.** The owner needs to know what an author saw and where pasted text came from. The SDK cannot know either: the editor displays entries
later than they arrive, and only it sees the clipboard. Redlines guessed the same two facts from text.

## The clipboard

| Option | Verdict |
|---|---|
| An attribute in the copied HTML | No. Word and mail programs would keep the document's ID |
| A variable in the tab | No. A move between tabs is lost |
| A clipboard type of its own, with the SDK's capture | Yes. Chromium and Firefox pass it between tabs, and other programs ignore it |
| The capture with lengths only | No. A plain-text paste can differ from its source, and characters that are equal by chance would take its identity. The type carries the text, and the paste must match it |

Only the tab that cut knows that a paste is the first. Any other tab declares a copy, which is the safe error: a move whose source is present is
disputed, and a copy whose source is absent still returns it. A shared flag in `localStorage` would be exact, but makes the binding depend on storage.

The binding listens in both phases of each clipboard event, around ProseMirror's own listener, so it works without the clipboard plugin. Whole lines
gain or lose a newline when they are pasted, so the source is aligned by the selection after the paste, not by the edit's first insert.

Headless Firefox drops the type, as does a plain-text paste; Firefox with a display keeps it. A tab therefore also recognizes the plain text that it wrote last.

A first version passed an empty list of sources with every key. The SDK took each for a paste, and ended the run of keys.

## The paste diff

`diffWords` paired lines by index if both texts had equally many, and otherwise gave up above 10,000 words, which is any revised contract with one new clause.
It now aligns the lines that are unique in both texts first. `Delta.diff` on one code per line was rejected: its semantic cleanup absorbs an unchanged line
between two changed ones. A paste of the document's own text is not diffed, or a word that the target shares would hide a concurrent deletion in the source.

## The editing clock

The browser tests replaced `performance.now`, which also stopped the connection's timeouts, or slept past a 2 s window. Now one global stops the editing clock of every
test window, and a test advances it where its users have had time to read. With a running clock, whether a mark appears depends on whether a step took 1 s.

## The Java client

It keeps each edit as it was made, and a ring of nine versions, one per 125 ms, so an entry costs no allocation and a message one clock read. It never looks at text,
so `LengthOnlyCopy` declares too. A keystroke that is sent at once declares 3 to 6 bytes. It declares no sources, and says so.

One key, its acknowledgement and three remote entries took 1,129 to 1,137 ns and 4.8 to 4.9 kB with `LengthOnlyCopy`, against 1,180 to 1,205 ns and 5.1 to 5.4 kB in release 0.4.0.
These are three alternating runs, each the best of 12 rounds of thread CPU time, at a load average of 130. They include the fake transport.

At level 4 it took an original at every remote entry, kept it for 2 s, and added an empty edit to report it. Now an entry within 32 characters attaches one original to
the last pending edit, sent or not. If the owner already has that edit, it has received it untransformed, and checks it by itself.

## Redlines

A first pass collects the addresses, and the replay captures the history at each when it reaches that version. That pass already looked for restores. A redline of a million
undeclared edits (`HistoryBenchmark room`) took 4.1 s of CPU time, against 4.3 s before, in one run each at a load average of 130. Declared edits were not timed.

- **Trusting `isCopy`** was the first plan. A cut in one tab and a paste in another is declared as a copy, and any editor could blame a user for text that this user had
  deleted. A source now counts for the characters that the inserting user has deleted, whatever the flag.
- **Telling an undo from a move** by the two neighbors failed the property test in hundreds of 5,000 histories, in which both neighbors had changed. The index is now
  transformed if neither neighbor matches.
- **A format that retyped text takes** could be inherited from the adjacent character. That credits Alice with striking words that Bob struck beside hers. It is taken from the replaced text only.
- An entry that saw everything and only inserts logs no declaration, so it looks like an old one. That is harmless, because only deletions without a declaration are kept for guessing.
