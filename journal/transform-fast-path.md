# Transforming keystrokes

## Problem

An owner transforms each edit through every entry that its sender had not seen. A room of 1,500 typists makes 7,500 edits/s;
with bases 40 ms old, each edit passes 300 entries: 2.25 million steps/s, twice that where a bridge is updated too. The
results must equal those of `quill-delta`, entry by entry. Nearly every edit is a retain and one insert or delete.

## Options

Nanoseconds per step through 300 entries at random positions (`DeltaBenchmark`; OpenJDK 17, AMD EPYC). In the second column,
2% of the entries are formats or replacements. The machine's load average was about 75 on 32 cores, so JMH's wall times varied up to
tenfold. These are medians of nine samples of thread CPU time over the same benchmark methods. They still vary by up to 60% between
runs of equal code (the last two bridge rows, first column), so only the large differences count.

| Variant | Keystrokes only | 2% general | Bytes allocated per step (JMH, keystrokes only) |
|---|---|---|---|
| General algorithm over components | 107 | 104 | 362 |
| Simple deltas as one object, `Delta.transform` | 17 | 19 | 16 |
| + shift selected by a mask | 13 | 16 | |
| + shortcut for disjoint ranges | 13 | 14 | |
| Packed longs, `TransformBuffer.transformAfter` | 8.4 | 16 | 0.2 |
| + shift selected by a mask | 6.2 | 21 | |
| + shortcut for disjoint ranges | 5.9 | 4.2 | |
| Bridge: copy the entries, transform both sides | 14 | 26 | 0.2 |
| + shift selected by a mask | 6.5 | 18 | |
| + shortcut for disjoint ranges | 11 | 11 | |

- I expected packing alone to reach 1 or 2 ns. It gave 8. The likely cause was the branch on which side of the entry the edit lies,
  which is random. Replacing it with a mask gained about a quarter, less than I guessed: each step still depends on the previous one.
- I assumed that rare general entries would not matter. At 2% they doubled the cost, because each sent the keystroke through the
  builder. Any two deltas whose changed ranges do not touch now transform by a shift, whatever their shape.
- Composing the run first would make it one step, but gives different results (`DeltaTest` has the counterexample).

## Choice

All three. The room above spends 1 to 2.5% of a core on transformation, against 24% one-way with the general algorithm. The fast paths
are checked against the general algorithm exhaustively for small shapes, and on 20,000 seeded bridges. The whole is checked against
`quill-delta` 5.1.0 on fresh random cases (`npm test` in test-vectors/; 100,000 cases had no difference).

An edit with many components that spans the entries still costs its component count for each entry.
