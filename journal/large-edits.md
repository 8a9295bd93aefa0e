# Edits of very many components in a hot document

## Problem

The owner refuses an edit whose transformation would take over about a second, and asks for a resend from a newer version. The cost was the edit's
components times the entries that it was behind. With 200,000 components that allowed fewer than 500 entries, a third of a second in a room of 300 typists,
so every resend could be refused again. `LargeEditTest.commitsBehindThousandsOfKeystrokes` got `RESEND` before the change.

## Options

- **Raise the cost limit.** Not built: the whole window of 4,096 entries would cost eight times the limit, while the document's other edits wait.
- **Compose the entries first.** Not built: it can give another result than the client's transformation, entry by entry.
- **Transform only the components around each keystroke** (`ComponentBuffer`). Chosen. A step still scans and moves two arrays, and is charged a sixteenth
  of a full step. That factor is an estimate, not a measurement. `ComponentBufferTest` compares 400,000 random steps with `Delta.transform`.

## Formatting edits

At first only one insert or one delete took the short step, so the edit was refused behind about 450 formatting edits. The buffer needs only the range that an entry
changes, so it now takes every entry whose range is under a quarter of the edit's component count. The rebase of an HTTP edit through stored history uses it too.
`LargeEditTest` commits 200,000 components behind 3,000 formatting edits on both paths; before, they got `RESEND` and `stale_base_seq`.

## Not solved

- An entry that spans much of the document still costs a full step. Behind about 450 of those, a client is told to resend and then succeeds from the newer version. It
  would keep failing only if that many arrived within each round trip. An HTTP caller gets `stale_base_seq` behind about 2,500.
- Transformation can split an edit past 200,000 components. It is then rejected with `edit_too_large`, and the SDKs hand it back to the user.
- Clients still transform such a pending edit in full for each entry that they receive.
