# Random schedules through the real SDK and servers

## The problem

The detector's own tests use a model of a client. A wrong address, an edit that is composed too long, or a dismissal that a recovery drops would pass them. The SDK's tests of conflicts had used a fake gateway that finds
none, or a real cluster with sleeps, whose results depended on the machine's speed.

## Options

| Option | Verdict |
|---|---|
| The fake gateway, with the detector behind a pipe | Not built. It omits the owner's transformation, its decision to check, its storage and its failover |
| A cluster of processes | Its clock cannot be scripted, and a schedule would take its 20 s of simulated time |
| **The simulator behind a pipe** | Chosen. Gateways, sequencers, the replicated log and the coordinators are the production classes. Only the HTTP layer is left out |

The SDK gets the simulator's time through its `Runtime`. No link is faster than 10 ms, so each process may run that far ahead of the other. Each seed has a new cluster, and repeats exactly, client IDs included.

A call per step left both processes waiting for the kernel on a busy machine. The search therefore runs 32 clusters at once, which share their writes. A schedule still costs 50 to 90 ms of CPU, with no hot spot; most of it is the
simulated nodes' heartbeats, and compilation in the first minute.

## The oracle

Each letter is typed once, so it is its own tag through the real clipboard, undo, restores and wordings. The oracle reads the users' screens and the log. A fault is a word or three adjacent characters that nobody wrote from
letters that they had seen, a reverted deletion, a duplicate, or a lost format. It also requires that an undo deletes only its step's letters, and that every copy ends with the owner's list.

Limits: spaces have no identity, there are no digits, punctuation or line formats, and no copy that leaves its original. The scripted cases cover those. About two thirds of the versions are listed and checked.

## Results

The goal was 200,000 schedules with no unmarked fault. It was missed on both counts: three cores of a busy machine ran about 37 schedules a second, and the last search still found misses.

| Seeds | Build | Schedules with a miss |
|---|---|---|
| 1 to 300, in CI | Final. Their misses were fixed, or the oracle was relaxed for a documented rule | 0 |
| 1,001 to 5,500 | Before the fixes that these seeds prompted | 9 |
| 100,001 to 110,800, new | 424bc26c and "Declare a deletion beside any undo of one hunk" | **17** |

The last search had 1,745 failovers and 12,680 versions with a fault. Of its 6,114 final conflicts, 1,348 covered no fault that the oracle knows.

`npm run search --workspace client -- SEED` prints a trace.

## The causes of those misses

Fourteen of the 17 are fixed, all in the detector. `returning-text.test.ts` and `chosen-text.test.ts` have a case for each cause, which failed before.

| Seeds | Cause | Rule |
|---|---|---|
| 101176, 109856, and the earlier 4804 | A chosen wording has new IDs, so a concurrent deletion of the old ones missed it | `ChosenText` links a choice to the deleted characters at its position, by their successors |
| 101968 | A move brought back a word whose fault another user had concurrently ended | Deleted text regains the faults that its screen still had |
| 107264, 106140 | A restore, or the undo of a choice, returned a passage whose only fault was on a space outside it | That text gets a fault |
| 102193, 103633, 103928, 105796, 106056, 110581 | All newlines are alike, so one with which another user had split the line counted as seen | Only keys write a triple with such a newline |
| 101769, 104524, 110554 | Returning text counted as typing if a typist was in it | Removed. No test needed it |
| 200529, of the next search | A repair deleted the copy that its author was still editing, so a deletion in it was lost | The kept copy stands in for the deleted one |

Not chosen: giving a choice the IDs of its wording. The owner knows those only while it knows the disputes, so a replay would give other IDs, and the SDK has no addresses for a wording. Failed: for 101968, disputing the words beside a reverted deletion did not mark that seed.

Of 6,000 Java schedules, the conflicts without a fault went from 921 of 4,131 to 945 of 4,153.

## The remaining misses

Five seeds of this search and seven of [the detector's nine](declared-edits.md#the-rule) were left. Five of the twelve were the detector's fault:

| Seeds | Cause | Rule |
|---|---|---|
| 4957, 10084900, 10130061 | A dismissal or a rewrite ended a fault, and an undo or a restore then brought back the older context | `EndedFaults`: returning text regains the faults of its source version. It replaces the rule for 101968 |
| 202513 | The unseen newline began a line, so its hunk touched nothing | A triple with a newline is written only if the screen has it without the unseen text. That replaces the search among the collisions |
| 20121215 | A composed edit was declared on a screen in which an unseen key had split a digit group | The same test for the words of a composed edit |

In the other seven, an oracle asked for more than the guarantee:

| Seeds | Correction of the oracle |
|---|---|
| 10092468, 10104232, 20026324, 20113596 | One new character that is pasted, or undone and redone before it is sent, is a key: its entry and declaration are those of one |
| 103613, 109027 | The SDK's oracle hid a typist's unseen letters, but not its unseen spaces. It now follows arrivals by index, as the Java oracle does |
| 100008 | One marked copy covers a duplicate, as in the Java oracle. The unmarked one was in a restored version |

**Failed: state that is only in the window.** The first rule for 101968 kept ended faults out of the checkpoint. A new owner then gave other conflict IDs, which 4 of the simulator's fixed seeds showed. Checkpoints now have them.

**A search with a failover after every third entry** found three more in 40,000: a rival whose `seenSeq` precedes the window seemed to have seen all of its base. Such a rival now writes nothing.

The next 8,000 schedules through the SDK had three more:

| Seed | Cause | Rule |
|---|---|---|
| 300153 | An undo of one key left a word that another user's unseen Enter had cut off | The test without unseen text applies to every word but one that its author is typing |
| 300788 | One tab pasted what another had cut offline, so the text was present twice | A move from an edit that is not logged is marked. The oracle now knows what that tab wrote |
| 301777 | The oracle counted a format that was undone before it was sent | It keeps the last format of a composed edit, as the Java oracle does |

## False marks of two typists

| Case | Cause | Rule |
|---|---|---|
| "Dead keys" | Not the dead keys. The first word, `le`, ended before the other's key was displayed, so its space created no word on its screen | A key writes a word of its own run that is on its screen |
| A round trip of 1.4 s or more | Keys that had been logged 2 s earlier counted as missed while offline | They do not if the author's screen has earlier keys from that caret. A fault that only late keys cause ends with the next key |

Failed: letting any three keys end the fault of a space. That also ended the mark of words that another user's Enter had moved to a new line.

## The next 32,000 schedules

16,000 new schedules ran in all, with 2,630 failovers, on builds between these fixes. Of 8,721 final conflicts, 23% covered no fault that the oracle knows. Fourteen schedules had a miss. Three are above, and two more are fixed:

| Seed | Cause | Rule |
|---|---|---|
| 500077 | A word that another user had cut counted as not deleted once it was pasted elsewhere | It does unless it is back at its position |
| 507289 | The undo of an Enter counted as a key, which may meet an unseen newline | Only a key that inserts may |

Three of the other nine (504673, 504812, 504821) no longer missed on the final build. Two were faults of the product:

| Seed | Cause | Rule |
|---|---|---|
| 505589 | Any deletion by another client of the same user counted as the cut of returning text, so an undo reverted that user's restore | It is no such cut if the returning client has itself deleted the text since its source version |
| 507192 | Repeated Backspaces against a typist reached a wording that had arrived 0.1 s before and was never displayed. The SDK declared a choice, which ended the whole conflict | A wording counts once it was offered. A run of keys needs that for a second, or since before its first key |

Not chosen for 507192: comparing the mark's version with the key's `seenSeq`. A script that edits a passage into a wording at once would end no conflict, and neither would a typist until a pause of 2 s.

In four, the oracle asked for more than the guarantee:

| Seeds | Correction of the oracle |
|---|---|
| 506320, 507672 | A user wrote a triple with another space than that of an equal, unwritten one. The oracle took it for the old triple, and now follows spaces by index |
| 507773 | A cut chose a wording, and its author pasted the text. The return that had put it on that screen reverts no such choice |
| 502360 | Keys that are undone and redone online are still a typist's, so the space between two typists' whole words is written |

With these changes, seeds 600,001 to 616,000 had no miss, with 2,558 failovers and 17,837 versions with a fault. Of 8,788 final conflicts, 23% covered no fault that the oracle knows. Two faults of the product in the 16,000 before suggest that rarer ones remain.

In seed 30036729 of the Java search, a typist pasted `the` over the `of` that it had just typed, and another then ended `Seller` with a space before it. The oracle took the paste for no typing, and so the space for unwritten. Two Backspaces and three keys, composed before they are sent, give the same entry and declaration, and so does an input method. The oracle accepts that space after those keys, and now also after any edit that only replaces the unseen keys of its own client.

## The search for 200,000

The 16,000 without a miss had been luck. Each row has new seeds, and the fixes of the rows above it.

| First seed | Schedules | Failovers | With a miss |
|---|---|---|---|
| 1,000,001 | 70,000 | 11,510 | 22 |
| 2,000,001 | 30,000 | 4,953 | 6 |
| 3,000,001 and 4,000,001 | 40,000 | 6,600 | 7 |
| 5,000,001 | 60,000 | 9,775 | 8 |
| 6,000,001 | 70,000 | 11,368 | 7 |
| 7,000,001 and 8,000,001 | 70,000 | 11,565 | 3 |
| 9,000,001 | 50,000 | 8,062 | 3 |
| 10,000,001, on the final build | 10,000 | 1,614 | 0 |

Four processes each took consecutive seeds, 100,000 apart. The misses include those of a few thousand schedules that were running when a search was stopped. Of the final conflicts, 23% cover no fault that the oracle knows.

**Missed: 200,000 without a miss on one build.** All 56 seeds pass on the final build, but the last searches still found a new cause in about one of 20,000 schedules. Most involve an undo or a choice beside two other changes.

Two causes were facts that the owner guessed, and that an edit now declares with one bit each:

| Seeds | Cause | Rule |
|---|---|---|
| 1204944, 1208052, 1208353, 1306760 | A key that was typed offline counted as online if it reached the log within 2 s of the other typist's | The SDK declares that it was offline. Not chosen: the age of the first missed entry, which cannot tell two users who reconnect together from a slow link |
| 1105412, 1303025 | The undo of an insert brought back a fault that the insert had ended. It has no source, so it looked like a deletion | The SDK declares an undo. Not chosen: any deletion of own unseen text, because the event loop would have to start a check for every Backspace |

| Seeds | Cause | Rule |
|---|---|---|
| 1101796, 1201948, 6203848 | A deletion ended a fault beside it, and its undo took that deletion for an earlier pending edit | The deletion of the returning text is never one |
| 1200612 | Two hunks of an undo became one, because another user had moved the text between them. Only a hunk's ends were checked | Sources that were apart in their version are disputed where they meet |
| 1002425 | After a failover, a stored wording was still offered although its text had been pasted elsewhere | It is withheld, as a wording from a screen is |
| 1014068, 1211756 | A choice and a concurrent paste or undo both brought back cut text | The later one is marked |
| 1115629 | The screen without unseen text also lacked text that had been cut and pasted at one position | A fragment must be on that screen with and without such text |
| 2101537 | An Enter had split the word of an undo, and was deleted with the first part | An undo does not write a word that such an insert has changed |
| 3005613 | A format arrived after its text had been deleted and chosen again | It disputes the choice, as a deletion does |
| 2201364, 3005464 | A restore or a choice joined two lines and ended their mark, while a concurrent Enter kept them apart | No dismissal covers those words |
| 6205900 | A cut counted as reverted by its paste elsewhere, because the undo beside it had deleted its neighbor | Only a neighbor that was deleted before the paste excuses another position |
| 2107736, 5113792, 6204533, 6213744, 6214128, 6306760 | An undo ended at an unseen newline, and the text beyond that was deleted too | `UndoneStep`: beside unseen text or an unseen deletion, an undo writes only the triples that existed before its step |
| 3201005, 3302684 | A paste, or the undo of an earlier step, brought back text that a choice had deleted, and counted as having seen as much as that choice | Only the undo of the choice itself does |
| 4204021, 5207620 | A fault ended and came back as a new one, so the restore of a version that had it ended it | A restore ends no mark that its version had. Failed: keeping the first version of a fault that an undo brings back, since an edit can also create it again |
| 5108344, 5214101 | An undo happened to give a wording, and so counted as having seen everything up to its mark | It keeps its step's `seenSeq` |
| 5116605 | An edit that was still pending at a deletion had caused the fault, which the source version therefore lacks | The faults up to the client's own deletion return |
| 8004913 | A key that had been cut and pasted still counted as at its typist's caret | It does not |
| 8200972 | A paste gave a wording, and its undo brought no text back that could open the conflict | That undo disputes what the choice accepted |
| 8011884 | A restore counted as the paste of text that a tab of its user had concurrently deleted | A restore is no paste |
| 5313301 | Another user's text counted as seen once an undo had brought it back | It is as new as before |
| 5102241 | Text was moved and deleted, then chosen at its old position, and then deleted by an offline user | A deletion also looks for a choice at the text's first position |
| 9006400 | After a Backspace, the SDK kept its caret before a remote insert, and the editor's went after it. The next key so declared no lost neighbor | The SDK moves it as the editor does |
| 9103556 | A pending key stood between a choice and the character that followed the cut | The choice also names the next saved character |
| 2302812, 9106905 | A returning newline made a word of unseen text, or an undo returned a word between unseen line breaks | Only a word with pasted characters may end at unseen text |

In these, the oracle asked for more than the guarantee:

| Seeds | Correction of the oracle |
|---|---|
| 3000033 | A letter that its own author has formatted lacks no format, as in the Java oracle |
| 3306153 | A key has lost no neighbor if that arrived and left between two keys |
| 2206263 | An edit that only replaces the keys that its user has just typed is typing, as in the Java oracle |
| 1200109 | The redo of a choice has that choice's `seenSeq`: its user has read the passage |
| 1110259, 1114715 | A key's `seenSeq` is that of its run, which a deletion can start, and has a resolution of 50 ms |
| 1017321 | A typist writes a word on its screen that consists only of the letters of its run |

## The second search

The seeds above belong to the earlier harness. [The results](#the-last-runs) are at the end.

### Throughput

A profile gave the JVM two thirds of the CPU, nearly all for heartbeats and for compiling. The detector took 3% of its main thread.

| Change | Schedules per second on one core | |
|---|---|---|
| A cluster for each schedule | 19 | 8,000 schedules, with the warm-up |
| 50 documents on one cluster and one clock, a cache of the oracle's fragments, less inlining | About 34 | Dense, warm. Writes to the pipe were then a fifth of Node's time |
| 200 documents | About 47 | Dense, warm. A whole run of ordinary schedules gave 37 beside other tests |

Each is one run on a shared machine, and the parts of the second row were not measured separately. **Missed: several times faster.** It is about twice as fast, and the profile is flat.
A failover now hits every schedule of its group, and one group in three has failovers. A seed repeats only with its group, which `npm run search` runs for it. Any change of timing in the product gives other schedules, so a seed that passes after a fix proves little.

The `dense` profile has three or four users in at most six words, and more undos, moves and choices. Its first 137,000 schedules had a miss in about 6,000, against one in 20,000 before. That gained more than the throughput.
It ran 638,000 schedules on 14 builds. 56 had a miss, and the last 60,000 had none. Seven of the 56 passed on the next build before I had traced them.

### Rules

| Seeds | Cause | Rule |
|---|---|---|
| 31003925, 53001271, 100004481, 102014277, 182004218 | An undo counted as writing what it made beside another user's change | Near any collision or fault, an undo writes only the words and triples that existed before its step. An unknown step had none. This replaces the rule for 2101537 |
| 120008787, 123006921, 145004702 | An edit counted as written what a rival's undo had made | A rival passes the same tests as the author (`AuthorScreen`), and its undo writes nothing, except for a repair |
| 120004461 | A key wrote its text without another's unseen keys, which someone then deleted | It does not, unless their typist has corrected them |
| 102003741, 104009228, 121008783, 222004779 | A run of keys, or its caret, covered more than the user's | A run continues only at its caret, which the SDK moves by the editor's predicate |
| 161004455, 181000488, 222005957, 1200141876 | A paste or an HTTP edit counted as typing | An HTTP edit, and a continuation of several words, have the offline flag. Composed keys must follow keys, and replacing whitespace is no correction |
| 32003531, 100011271, 100014958, 101006657, 143004815, 161006233, 203014696 | `ChosenText` kept one hunk for each character, needed an exact position, and ignored the deletions of choices | It keeps all hunks, matches within 64 characters, and lets a wording inherit the late deletions and unseen disputes of its text |
| 52003630, 140001847, 142006202, 261002756 | The SDK offered or dismissed more than its user saw | No wording while an own edit of the passage is pending. A choice declares its wording's version. A wording counts once it was reported, and an empty passage is not kept |
| 53001605, 104010496, 200006408, 200011778 | A dismissal, or its undo or redo, covered too much | An undo keeps its step's `seenSeq`, a redo ends only what its undo opened, and no dismissal covers a change whose neighbor is gone |
| 104009241, 141005723 | A restore kept equal characters in the role of marked ones | It gives each index the faults of the restored version, and is checked although it only deletes |
| 143007747, 205009382, 220000036 | A repair ended a fault that no second copy had caused | Such a fault becomes a lost change |
| 110003557, 204009866 | An edit after the cut counted as pending before it | Only edits before the client's own deletion do |
| 1220131377 | A second undo gave another wording of a conflict that the first had hidden | It is no choice |
| 1210047161 | [A word and a triple had one hash](bugs/word-and-triple-share-hash.md) | Other seeds |

Four of these have no scripted test that fails without them: the distance of 64 (100014958), the unseen dispute (203014696), the reported wording (142006202) and the redo (104010496).

**Failed:** the distance of 64 for every possible choice. Each HTTP edit in a document with a conflict is one, and a browser test found `!` marked a line away. It now needs a conflict's ID.

**[Since fixed](bugs/paste-counts-as-typing.md):** a paste of one word directly after its user's keys counted as typing, because an input method gave the same call.

### Corrections of the oracle

| Seeds | Correction | Why the oracle was wrong |
|---|---|---|
| 32001296, 32001967, 221007444 | The letters that a typist saw at its run's first key stay seen if they leave and return | `undo.test.ts` requires no mark there, and the Java oracle agrees |
| 33002892 | A key that is undone and redone before it is sent is a key | It accepted the same actions in three entries |
| 50002337, 50004218 | One pasted letter is a key | The SDK gets the same call |
| 50005587 | A client that has accepted a letter has seen its earlier deletion | The guarantee excludes accepted text |
| 182003109 | A gap in a format beside duplicated letters needs a struck neighbor | The format was on the other copy |
| 200001363 | A user knows the letters that its edit inserts | An unseen copy of one was elsewhere on the screen |

### The scripts of earlier testers

The 109 reproduction scripts of release 0.3.0 were run on 8caffda7, before these rules. Every script on conflicts, undo and redlines passed, except two whose result changed on purpose:

| Script | Result |
|---|---|
| `previous-sdk-conflict-is-dropped` | The reports of the SDK of 0.2.0 are no longer read, so its conflict is not stored and a freeze succeeds |
| `upgraded-conflict-lost-after-undo` | A rolling upgrade from level 2 is refused |

### The last runs

Each row is one uninterrupted run of new seeds with the four ordinary profiles, on one build that has the fixes of the rows above it. Three were stopped early, for a fix.

| First seed | Build | Schedules | With a failover | With a miss |
|---|---|---|---|---|
| 1,100,000,001 | 5e953703 | 36,000 | 9,940 | 0 |
| 1,200,000,001 | The changes of 0f0a65f7 | 200,400 | 51,689 | 1 |
| 1,210,000,001 | 09e9f4ac | 60,000 | 15,790 | 1 |
| 1,220,000,001 | The changes of 22aedf99 | 182,000 | 48,268 | 1 |
| 1,230,000,001 | 9cfabc70 | **250,000** | 65,661 | **3** |

The last run took 762 s on ten shared cores, and checked 1,607,660 versions, of which 278,377 had a fault. Of its 142,800 final conflicts, 24.6% cover no fault that the oracle knows; 8,000 schedules before these rules gave 24.0%.

**Missed: 200,000 without a miss on one build.** These runs had one in about 120,000, against one in 20,000 before. Of the last three, **two are not fixed**. Each involves a choice:

| Seed | Cause |
|---|---|
| 1230038824 | A choice deletes the line break in a split word, after another user has pasted a line behind that break. The word stays split, and the dismissal ends the mark of its second part. Fixed afterwards: `listDivergentText` now also compares `ends` with `screenEnds` |
| 1230242944 | A restore brings back the characters that a chosen wording had repeated, and the undo of that choice then leaves them unmarked. `ChosenText` does not link the deletion of a wording to an earlier return |
| 1230070444 | A user moves the first part of a marked passage, and then chooses its earlier wording. That repeats the other part, which another user deletes meanwhile |

A wording has new IDs, and every link to the old ones is by position. Giving a choice the IDs of its wording would end the last two, and most of the choices' misses above.

With the first of those fixed, the release's code then ran 202,800 new schedules from seeds 1300000001 and 1300100001 without a miss, 52,911 of them with a failover. At one miss in 120,000 that happens about one time in five, so it does not show that the other two are gone.

[Both were fixed later](id-links.md), without giving a choice those IDs.
