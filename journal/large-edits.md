# Edits of very many components in a hot document

## Problem

The owner refuses an edit whose transformation would take over about a second, and asks for a resend from a newer version. The cost was the edit's
components times the entries that it was behind. With 200,000 components that allowed fewer than 500 entries, a third of a second in a room of 300 typists,
so every resend could be refused again. `commitsEditOfMostComponentsThatIsThousandsOfKeystrokesBehind` got `RESEND` before the change.

## Options

- **Raise the cost limit.** Not built: the whole window of 4,096 entries would cost eight times the limit, while the document's other edits wait.
- **Compose the entries first.** Not built: it can give another result than the client's transformation, entry by entry.
- **Transform only the components around each keystroke** (`ComponentBuffer`). Chosen. A step still scans and moves two arrays, and is charged a sixteenth
  of a full step. That factor is an estimate, not a measurement. `ComponentBufferTest` compares 400,000 random steps with `Delta.transform`.

## Not solved

Entries other than one insert or one delete still cost a full step, so an edit of 200,000 components is refused when it is more than about 200 to 450 of those behind.
Clients still transform such a pending edit in full for each entry that they receive.
