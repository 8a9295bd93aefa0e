# line-format-on-wrong-line: a line format landed on another line after a concurrent split or join

It was a documented limit of 0.3.0, for scripts, HTTP edits, and two splits within a round trip.

**Cause.** A format is stored on the newline, which a split gives to the second line. Only editors repair that. After two splits, each editor repairs the other's unrepaired state, because an entry does not say which version its author saw.

**Fix.** A script's SDK computes the repair too, and marks the lines instead of changing what the script wrote. An editor marks the lines that it repairs within 2 s of its own logged split.
For HTTP edits and the Java client, the owner compares each changed line's format in the base, both sides and the result, and marks a wrong one. It does so only on request, because an editor's repair arrives after the check.

**Tests.** "marks a script's split" and "however two splits are timed" in the SDK's `line-formats.test.ts`. `LineFormatComparisonTest`, `OriginalReportTest`, and the HTTP case of the editor's `concurrent-lines.test.ts`.

**Cost.** A script with pending edits examines each remote entry for changed lines, as an editor does. A Java client sends one more empty edit when a line format is concurrent with any deletion or new line, and the owner then loads two versions. None of this was timed.
