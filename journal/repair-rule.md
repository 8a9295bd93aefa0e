# When the owner may delete a second copy

## Problem

A repair compared only the text of two copies, deleted the shorter one, and was exempt from collisions. Model testers found six ways in which that erased saved work without a mark; see [repair-erases-saved-changes](bugs/repair-erases-saved-changes.md).

## The rule

A copy is deleted only if another client inserted the other one after the later author's `seenSeq`, both are equal in text and attributes, and no entry has changed either before the repair is made. Otherwise both stay, marked.

An undo has the `seenSeq` of its step, so an undo of text that is already back still adds nothing. Judging it by its screen would double the text after every "restore, then undo". The earlier copy is deleted only for a longer insert, and only if it was not on that author's screen.

## What outlasts the repair

Three things need to know which text remains: a late format of the deleted copy, a deletion of the remaining copy by someone who has not seen the repair, and threads.

| Option | Problem |
|---|---|
| Keep the pair in the detector | A replay finds no duplicates, so a new owner lost it. That was a bug of 0.5.0 too: a late format was marked only under the same owner |
| A new kind of run in the checkpoint | Needs feature level 6, and does nothing for threads |
| No repair if a thread is on the copy | The detector would depend on more than the log, and a thread can arrive after the repair |
| **The repair declares the remaining copy as its `lostFormats`** | Owners of 0.5.0 read it as a format without effect |

Only the last was built. The repair then has a hunk on the remaining copy, with which a redo collides by the ordinary rules. `KeptCopies` moves threads by the same addresses.

## Formats

A suggestion's mark holds the old value of its author's screen, and its rejection writes that back.

| Option | Problem |
|---|---|
| Rewrite the mark in the transformation | Every client transforms as `quill-delta` does |
| Mark at the rejection | It can come months later, so the checkpoint needs a new kind of run |
| **Mark at the collision, or at the acceptance** | A user who keeps that conflict and then rejects the suggestion gets no second mark |

Two open suggestions for one value are not marked, because rejecting both must leave no conflict. The acceptance of one is, so an entry that removes a format mark now starts a check.

## The schedules

`erasure-schedules.test.ts`, on the simulated servers.

| Code | Repairs and redos | Rejections and undos |
|---|---|---|
| Before | 8 of 150 seeds fail | 64 of 150 |
| First rules | 0 of 150 | 14 of 150 |
| Final | 0 of 150 | 0 of 150 |

The 14 had two causes. The owner did not log the declaration of an undo that was concurrent with nothing, so its flag was lost. And a suggestion that is composed with its acceptance is a direct format, although it names a mark.
The first form of the oracle failed in only 2 of 150 seeds, and for no redo, because a mark anywhere counted and a restore mostly came first.
