# line-format-on-wrong-line: a line format landed on another line after a concurrent split or join

It was a documented limit of 0.3.0, for scripts, HTTP edits, and two splits within a round trip.

**Cause.** A format is stored on the newline, which a split gives to the second line. Only editors repair that. After two splits, each editor repairs the other's unrepaired state, because an entry does not say which version its author saw.

**Fix.** A script's SDK computes the repair too, and marks the lines instead of changing what the script wrote. An editor marks the lines that it repairs within 2 s of its own logged split.

**Tests.** "marks a script's split" and "however two splits are timed" in the SDK's `line-formats.test.ts`.

**Open.** HTTP edits and the Java client have no repair. The expected failure is in the editor's `concurrent-lines.test.ts`.

**Cost.** A script with pending edits examines each remote entry for changed lines, as an editor does. It was not timed.
