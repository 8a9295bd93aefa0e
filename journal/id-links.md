# Text that repeats other text under new IDs

## The problem

[Two schedules](sdk-schedules.md#the-last-runs) left a reverted deletion unmarked, each beside a choice. The journal blamed one cause for both: a wording has new IDs. That guess was wrong for the second.

| Seed | Real cause |
|---|---|
| 1230242944 | `ChosenText` had one rule for each pair of events, and for each order of that pair in the log. None covered the return of the old text, followed by a concurrent deletion of the wording |
| 1230070444 | The owner never offered that wording. `MARKS` said that the conflict had some wordings, and the SDK kept those of the previous report, although a move had since changed the passage |

I found the second by printing each list that the client had displayed.

## Options

| Option | Verdict |
|---|---|
| Give a choice the IDs of its wording | Not built. It needs addresses in the conflict list and in checkpoints, and does nothing for an HTTP choice or for a wording that a user reaches by typing. In the second seed it would have marked a duplicate that should not have been offered |
| Add the missing order as a rule | Not built. A table of two changes in three orders showed five unmarked cases out of six, and the seed was only one |
| **Link both sets of IDs, and find collisions across the link** | Chosen. `IdLinks` asks `Touches`, which has every concurrent hunk, so the order does not matter. It replaces two rules |

`ChosenText` still finds the links by position, so they are conservative: a whole wording is linked with a whole returning hunk. A link counts only if it is newer than a version that one of the two hunks names, because a new owner's window need not have an older one.

The SDK now keeps wordings across a report only if no entry has changed their passage, and the new range equals the old one.

## What the next searches found

Each has a scripted test that fails without its rule, in `returning-text.test.ts` or `chosen-text.test.ts`, or for the last two in `SeveralClientsTest` and `declarations.test.ts`. All seeds but 1500207812 and 1501198032 are of the `dense` profile.

| Seeds | Cause | Rule |
|---|---|---|
| 1500019225, 1500023474 | Text was cut from a screen on which a pending edit had met a later entry. The log never had those fragments, so the paste regained no fault | `SourceJunctions` disputes the ends of its runs if the log differed at the cut |
| 1500207812 | A tab pasted text that another had not saved, and deleted it. The other's undo then brought back the original | An `IdLinks` link, once the source is logged |
| 1500106927 | A fault outlasted a redo, and a late dismissal of that version ended it after a second undo had made it true again | An undo renews a fault that it does not end |
| 1500133483 | An undo counted as a typist's Backspace after its own key, although that key had been moved | A moved key is at no caret |
| 1500409945 | A repair kept the whole copy of a partly present text, after the faults of the present part had been ended | The kept copy gets the faults of its source version |
| 1500644951 | Among four clients, the ends of an edit got only the fault of a triple, which a later edit beside the word ended | Letters get the fault of their word too |
| 1501198032 | Entries that arrived while an opening waited for recovered edits counted as unseen. A key so wrote a word of a version that no screen had shown | The SDK counts the version in which it opens as seen |

In seed 1503001556 the oracle was wrong. A triple was present twice, and a user kept the first, but the oracle knew only the range of the last. It now applies a dismissal to each occurrence.

**Failed:** for 1500409945, also copying every fault that began before the partial copy's insertion. A run has one `firstSeq` for all its faults, so two undos of nested deletions got a false mark.

## Results

Each row has new seeds and one build. The last two have a further action in their schedules.

| First seed | Profiles | Build | Schedules | With a miss | Final conflicts without a fault |
|---|---|---|---|---|---|
| 1,500,000,001 | Dense | d5e15733, before these rules | 50,000 | 2 | 22.0% |
| 1,500,100,001 | Dense | The changes of 459fb39d | 40,000 | 2 | 23.0% |
| 1,500,200,001 | Ordinary | 459fb39d | 60,000 | 1 | 24.6% |
| 1,500,400,001 | Dense | 120e93db | 45,000 | 1 | 22.6% |
| 1,500,500,001 | Ordinary | The changes of c3b0de42 | 45,000 | 0 | 24.5% |
| 1,500,600,001 | Dense | 00f1745f | 45,000 | 1 | 22.8% |
| 1,501,000,001 | Ordinary | 6134cf22 | **200,000** | **1** | 24.4% |
| 1,502,000,001 | Dense | ec7ab03c | 16,000 | 0 | 22.4% |
| 1,503,000,001 | Ordinary | 060efa0e | 45,000 | The oracle's | 23.8% |
| 1,504,000,001 | Ordinary | 67f9b6d6 | 16,000 | 0 | 23.4% |

On the same 10,000 dense seeds, the conflicts without a fault went from 1,521 of 7,013 (21.7%) to 1,536 of 7,022 (21.9%) on 6134cf22.

**Missed: 200,000 without a miss on one build.** Every miss above is fixed, but the searches still found one in about 30,000 dense and 160,000 ordinary schedules, so rarer faults remain.

## The Java schedules

A search of 8,000 seeds from 1500000001 failed two checks of wordings: [wording-of-repair](bugs/wording-of-repair.md) and [wording-returns-from-checkpoint](bugs/wording-returns-from-checkpoint.md). I had taken them for two failures in 8,000, but each check stops at its first.

With both fixed, 28,000 seeds from there had no wrong wording, and two unmarked faults. One is [fixed](bugs/word-joined-by-two-deletions.md). After that, 20,000 seeds from 1510000001 had no failure.

The other, seed 1500016169, is [fixed](bugs/overridden-change-before-window.md) too. I had first rejected a replay back to the screen of each concurrent entry, because in a busy document each replay would name older screens. That holds only if replayed entries count as concurrent.

On ca0961ad, 90,000 new seeds had two failures, both in the check with new owners. Both are fixed: [1523001149](bugs/pending-edit-before-window.md) and [1525007513](bugs/wording-of-equal-conflict.md).

**Open.** With those fixes, 252,000 new seeds had three failures. All also fail on ca0961ad, and need no owner change. No cause is confirmed. On the same detector, 201,600 new SDK schedules from 1600000001 had no miss; 54,342 of them had a failover.

- 1531009068: a user types a letter before the end of a word, in which another user has just deleted two characters and brought one back. The new word stays unmarked.
- 1532012101: a user joins two lines, after two users have cut and pasted the start of the second, with an undo, a redo and a repair. The joined word stays unmarked.
- 1532036859: an edit with two changes, beside another user's deletion and typing, leaves an unmarked merged word.
