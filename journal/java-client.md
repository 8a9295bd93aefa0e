# The Java client

## Problem

One client has to serve applications, the simulator, and a load generator that holds 18,000 of them per process and receives
millions of entries per second.

## Decisions

- **Two versions of the content.** `FullCopy` keeps the confirmed version beside the local one, sharing the rope. That costs a second
  apply only while edits are pending. It makes reverting a rejection exact without keeping transformed inverses, and lets the checksum
  be compared while the user types.
- **An acknowledgement must equal the pending edit.** Both sides transform it through the same entries, so a difference is divergence,
  found at that entry and not at the next checksum. This also works for `LengthOnlyCopy`.
- **No rebase onto a snapshot.** If the user types between `OPEN` and an offered snapshot, the client drops the connection and resumes with
  the old resume token, asking for entries. That is slower in a rare case, and loses nothing.
- **No resend into a full send buffer.** A large paste on a slow network would otherwise be queued again at every timeout.
- **Entries are views, and timers are lazy.** The author is recognized by comparing bytes, and strings are decoded on demand. A deadline that moves
  later does not touch its timer.

Measured with `LengthOnlyCopy` and a stub transport (thread CPU time, one run, OpenJDK 17, AMD EPYC at a load average of about 75; 15 entries per message):
93 ns per entry without pending edits, 120 ns with one, and 1.2 kB of heap per idle client, without its socket.

## Do the tests catch a missing rule?

Each rule was removed in turn, and the 44 scenario, editing and connection tests were run.

| Change | Failing tests |
|---|---|
| None | 0 |
| No age rule | 2 |
| New typing is composed into a sent edit | 10 |
| An entry is transformed through the composition of the pending edits | 3 |
| `RESEND` for another attempt is obeyed | 1 |
| `attempt` is not raised | 9 |
| Resending does not wait for `minBaseSeq` or `headSeq` | 7 |
| An own entry is recognized by `clientId` alone | 1 |
| A rejection is applied before the stream reaches `lastSeq` | 2 |

The first run reported no failure for any change. The changed classes had been compiled to the wrong directory, and were never loaded.

## A blocked uplink behind a full send buffer

In 1 of 90,000 simulated schedules, a client whose uplink was blocked stayed on its gateway for over 10 s. Its resends had filled the send buffer, and a timeout with a full buffer
did not count as unanswered. It now counts if the buffer had room at an earlier timeout and the oldest edit has at most 64 KiB. Counting for every size was rejected: a large edit on a slow
link would reconnect forever. Telling the two apart needs the socket's write progress, which neither client reads.
The independent check found the same rule missing in the SDK, which the simulator does not run. It has it now.

A second reader then modelled slow links: 60 kB at 6 kB/s, which used to be saved in 10 s, was still unsaved after 11 reconnects, because each one restarted the upload at 7 s. With a kernel buffer large enough
to hide the edit, that loop had always existed. Both clients now double the timeouts of an edit of over 4 KiB for each gateway that they leave without an acknowledgement. Keystrokes keep the 7 s.
