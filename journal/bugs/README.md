# Bugs

One file for each bug: who found it, how it showed, its cause, the fix and the test. The testers and reviewers were models. [Known issues](../../README.md#known-issues) lists those that are open.
[Declared edits](../declared-edits.md) replaced the conflict detector of release 0.4.0, so earlier entries on conflicts and undo name classes and expected failures that are gone.

| Bug | What showed |
|---|---|
| [adjacent-bad-blocks-hide-documents](adjacent-bad-blocks-hide-documents.md) | after more than eight adjacent bad blocks, a backup omitted readable documents |
| [adjacent-redline-too-large](adjacent-redline-too-large.md) | the redline of two adjacent versions got 413, "choose closer versions" |
| [all-replicas-corrupt](all-replicas-corrupt.md) | a shard with a bad block on every replica never resumed |
| [api-1](api-1.md) | a moved conflict landed on another number, and a freeze sealed the merge |
| [api-2](api-2.md) | a deleted word returned without a mark when another user pasted a revision over its clause |
| [api-2b](api-2b.md) | a deleted word returned without a mark through an offline undo |
| [api-3](api-3.md) | a freeze was answered with 429 and had frozen the document |
| [api-4](api-4.md) | a conflict that ended before it was stored never reopened |
| [api-5](api-5.md) | an HTTP edit got 200 and was not applied |
| [api-6](api-6.md) | an ended conflict reopened on unrelated text |
| [api-7](api-7.md) | a twice restored clause was credited to the first restorer |
| [api-8](api-8.md) | the same symbol inserted by two users was no conflict |
| [api-9](api-9.md) | an HTML export wrote markup into a link |
| [api-10](api-10.md) | a redline hid a deleted word, or credited a bystander |
| [api-11](api-11.md) | after a restore, each wording of a conflict saved text that nobody wrote |
| [api-12](api-12.md) | the conflict in a fused word was lost when its line was moved |
| [api-13](api-13.md) | choosing a wording deleted a clause that the other user had only moved |
| [api-14](api-14.md) | a restore reverted another user's later edit |
| [api-15](api-15.md) | a new clause next to a concurrently moved one gave two false conflicts |
| [api-16](api-16.md) | two different new clauses were a conflict if each had a number |
| [api-17](api-17.md) | a repeated PUT reopened a dismissed conflict |
| [api-18](api-18.md) | a clause that was revised and moved was not recognized as moved |
| [api-19](api-19.md) | a redline credited an amount to a user who never wrote it |
| [api-20](api-20.md) | a redline credited Bob's word to Alice |
| [api-21](api-21.md) | a redline hid that a struck word was revived |
| [api-22](api-22.md) | a wording that two users chose appeared twice |
| [append-lands-in-new-last-line](append-lands-in-new-last-line.md) | words appended to the last line landed in a line that another user added |
| [appended-words-join-new-line](appended-words-join-new-line.md) | words that were appended to the last line landed in another user's new paragraph |
| [apply-backlog-of-small-batches](apply-backlog-of-small-batches.md) | replicas with slow disks and tiny batches applied their backlog too late |
| [archiver-clock-shifts-restore](archiver-clock-shifts-restore.md) | a wrong clock on the archiver shifted the time of a restore |
| [archiver-clock-step-erases-history](archiver-clock-step-erases-history.md) | a step of the archiver's clock erased the archive's history |
| [attached-sign-unmarked](attached-sign-unmarked.md) | simultaneous changes to an amount and to its currency symbol merged unmarked |
| [attempts-have-different-outcomes](attempts-have-different-outcomes.md) | attempts under one Idempotency-Key had different outcomes |
| [audience-stalls-owner](audience-stalls-owner.md) | 5,000 viewers broke promise 5, also for other documents |
| [audit-calls-saved-write-failed](audit-calls-saved-write-failed.md) | the audit recorded a saved deletion, freeze or lifted hold as `unavailable` |
| [audit-omits-refusals](audit-omits-refusals.md) | refused opens, resumes and requests had no audit record |
| [awaited-paste-confirms-guess](awaited-paste-confirms-guess.md) | a later user recovered deleted text by pasting candidates |
| [backlog-counts-ended-marks](backlog-counts-ended-marks.md) | edits without a conflict marked the whole document |
| [backup-omits-tombstone](backup-omits-tombstone.md) | a document that was deleted after it became unreadable was missing from the backup |
| [backup-refuses-new-volume](backup-refuses-new-volume.md) | `admin backup` refused the root of a new ext4 volume |
| [backup-restore-undoes-holds](backup-restore-undoes-holds.md) | a backup's restore undid later holds and revocations |
| [backup-waits-for-lost-replica](backup-waits-for-lost-replica.md) | no backup completed with an unreadable document and a lost sequencer |
| [bad-block-hides-earlier-documents](bad-block-hides-earlier-documents.md) | one bad block on every replica hid intact documents from a backup and a salvage |
| [bad-blocks-exhaust-retry-timeout](bad-blocks-exhaust-retry-timeout.md) | a backup gave up on a shard with many bad blocks |
| [benchmark-suggesters-refused](benchmark-suggesters-refused.md) | the typists of `hot-room-suggesting` got `forbidden` within seconds |
| [binding-drops-transaction-silently](binding-drops-transaction-silently.md) | the binding silently drops a transaction that deletes across a cell or a note |
| [binding-misses-sdk-edit](binding-misses-sdk-edit.md) | in a host page, an SDK edit beside the binding makes later typing overwrite other text |
| [break-outside-run-is-dropped](break-outside-run-is-dropped.md) | an import dropped a line break outside a run |
| [busy-rooms-fill-heap](busy-rooms-fill-heap.md) | busy rooms filled the heaps of a healthy cluster |
| [capitalized-false-enables-property](capitalized-false-enables-property.md) | the value False hid or struck a word |
| [caret-after-undo-of-enter](caret-after-undo-of-enter.md) | an undo of Enter at a line's start left the caret on the previous line |
| [carets-while-mouse-is-held](carets-while-mouse-is-held.md) | remote carets and highlights were drawn at wrong text during a mouse selection |
| [catch-up-hardly-gains](catch-up-hardly-gains.md) | On slow links and disks, a new replica of a busy shard took 28 s to catch up |
| [catch-up-misses-owner-tail](catch-up-misses-owner-tail.md) | over a slow link, a restarted replica of a busy shard never became ready |
| [catch-up-page-limit-of-small-batches](catch-up-page-limit-of-small-batches.md) | with tiny batches, a new replica gained too slowly on its owner |
| [catch-up-trails-applied-index](catch-up-trails-applied-index.md) | a new replica never caught up with an owner that had an apply backlog |
| [check-backlog-after-overload](check-backlog-after-overload.md) | After a crowded room's overload, its conflicts could not be read for minutes |
| [checkpoints-take-added-space](checkpoints-take-added-space.md) | a sequencer with a full disk stayed unready although space was added |
| [checks-queue-behind-waiting-check](checks-queue-behind-waiting-check.md) | conflict checks ended late after one of them had waited for typing to end |
| [choice-confirms-hidden-wording](choice-confirms-hidden-wording.md) | an editor without the history permission recovered deleted text by choosing guesses |
| [choice-fuses-with-neighbor](choice-fuses-with-neighbor.md) | a chosen wording fused with the next word, unmarked |
| [clause-numbers-at-one-index](clause-numbers-at-one-index.md) | two typed clauses got a false mark, and two late clause numbers none |
| [clean-stop-discards-revocations](clean-stop-discards-revocations.md) | a clean stop discarded the last 10 s of a sequencer's copy of the revocations |
| [clients-1](clients-1.md) | a pending undo turned another user's saved `500 USD` into `00 USD` |
| [clients-2](clients-2.md) | a paste halted a gateway |
| [clients-3](clients-3.md) | a large paste was never saved over an HTTP stream at 4 kB/s |
| [clients-4](clients-4.md) | a reader stayed stale after a paste, with the status saved |
| [clients-5](clients-5.md) | a document whose upload took over 12 s could never be created |
| [clients-6](clients-6.md) | one invalid token stopped a document for good |
| [clients-7](clients-7.md) | the Java client stopped after a rotation of the JWT secret |
| [clients-8](clients-8.md) | `waitUntilSaved()` resolved although recovered edits were rejected |
| [clients-9](clients-9.md) | recovered text was garbled if another user edited meanwhile |
| [clients-10](clients-10.md) | undo threw a `RangeError`, or blocked for minutes, after large edits |
| [clients-11](clients-11.md) | a hung token function kept a request from ending |
| [clients-12](clients-12.md) | another user's token gave `forbidden` instead of `user_changed` |
| [clients-13](clients-13.md) | a text export lost a leading U+FEFF |
| [clients-14](clients-14.md) | a slow export neither finished nor failed |
| [clock-step-truncates-restore](clock-step-truncates-restore.md) | after a forward step of all clocks, `restore --time` gave an old state and succeeded |
| [closed-tab-loses-mark](closed-tab-loses-mark.md) | an offline undo doubled text, and its mark was lost with the tab |
| [collision-during-freeze](collision-during-freeze.md) | a freeze sealed a collision that happened during its own wait |
| [comment-lists-delay-changes](comment-lists-delay-changes.md) | lists of comments delayed another user's comment by 18 to 29 s |
| [common-phrase-marked](common-phrase-marked.md) | a common word or phrase in an unrelated clause got a false mark |
| [common-word-marks-unrelated-clause](common-word-marks-unrelated-clause.md) | a deleted `shall`, `any` or `not` is marked in a clause that shares nothing else |
| [composition-merges-unmarked](composition-merges-unmarked.md) | composed text merged unmarked with changes that the screen withheld |
| [concurrent-undos-reorder-words](concurrent-undos-reorder-words.md) | two undos at once gave `The pays Buyer`, with no mark |
| [conflict-checks-read-snapshots](conflict-checks-read-snapshots.md) | `bench reconnect-storm` counted snapshot reads |
| [connectors-1](connectors-1.md) | a deletion that was refused with 404 later deleted a new document |
| [connectors-2](connectors-2.md) | an edit was lost by `close()` and a navigation, although there was a store |
| [connectors-3](connectors-3.md) | a document that took its gateway over 5.5 s to load never opened |
| [connectors-4](connectors-4.md) | opening a document as a viewer discarded that user's unsaved edits |
| [connectors-5](connectors-5.md) | a proxy's 400 stopped the Java client for good |
| [connectors-6](connectors-6.md) | a token of a newly published key got `invalid_token` |
| [connectors-7](connectors-7.md) | an expired token saved edits after a slow open |
| [connectors-8](connectors-8.md) | a gateway's drain disconnected every typist on an HTTP stream |
| [connectors-9](connectors-9.md) | a document of over 16 KiB never opened at 3.2 kB/s |
| [connectors-10](connectors-10.md) | a viewer's token stopped the document of a typist |
| [connectors-11](connectors-11.md) | `close()` in a status listener left a stopped document's edits to be sent |
| [connectors-12](connectors-12.md) | `waitUntilSaved()` hung with the store, although the edits were saved |
| [connectors-13](connectors-13.md) | the Java client never called the application's `onEmptyEdit` |
| [connectors-14](connectors-14.md) | an abort rejected with a `DOMException` |
| [connectors-15](connectors-15.md) | recovering one offline Enter froze the tab for 77 s |
| [coordinator-disk-stall-unreported](coordinator-disk-stall-unreported.md) | `admin status` was healthy while the leading coordinator's disk stalled |
| [coordinator-disks-fill](coordinator-disks-fill.md) | witness records filled the coordinators' disks while a sequencer was down |
| [coordinator-lists-differ](coordinator-lists-differ.md) | coordinators with lists of three and five joined one quorum |
| [coordinator-new-address](coordinator-new-address.md) | Replacing a coordinator at a new address, as the runbook says, left the coordinators without a quorum |
| [coordinators-lose-feature-level](coordinators-lose-feature-level.md) | a forced recovery of the coordinators lowered the feature level |
| [coordinators-lose-revocation](coordinators-lose-revocation.md) | a revoked token worked again after the coordinators lost a write |
| [coordinators-need-reverse-dns](coordinators-need-reverse-dns.md) | with credentials, coordinators were unreachable while reverse DNS timed out |
| [copied-replica-leaves-archive-gap](copied-replica-leaves-archive-gap.md) | a replaced disk turned an archiver's pause of 30 s into a permanent gap |
| [copies-1](copies-1.md) | One new sequencer that its peers could not reach stopped the repair of a lost one |
| [copies-2](copies-2.md) | A sequencer that became slow during rebalancing blocked the drain and the repair of others |
| [copies-3](copies-3.md) | an undo of a recent resolution brought back unmarked text |
| [copies-4](copies-4.md) | after a clock step, a gateway fetched no token keys |
| [copies-5](copies-5.md) | an invalid edit that was sent once got `client_closed` |
| [copies-6](copies-6.md) | After the sequencers were replaced, a gateway answered 503 after 1 s of an ordinary failover |
| [copy-keeps-undone-change](copy-keeps-undone-change.md) | a copy of a clause kept a change that its author had undone, unmarked |
| [copy-logs-digest-mismatch](copy-logs-digest-mismatch.md) | a restarted coordinator logged "First digest mismatch" |
| [copy-repeated-after-owner-change](copy-repeated-after-owner-change.md) | A shard copy that outlasted the retention period started over if the owner had changed |
| [copy-retries-expired-snapshot](copy-retries-expired-snapshot.md) | A shard copy never finished after a salvage of its source |
| [corrected-key-marked](corrected-key-marked.md) | two typists at one index got a false mark if one corrected a key |
| [crash-revives-first-key](crash-revives-first-key.md) | after two browser crashes, a corrected key was offered as unsaved |
| [cursor-bases-never-removed](cursor-bases-never-removed.md) | feed cursors stored bases without end, in one shard each |
| [cut-before-first-mark](cut-before-first-mark.md) | an HTTP editor's own cut and paste lost a document's first mark |
| [cut-during-move-stops-shard](cut-during-move-stops-shard.md) | a network cut during a move left shards unserved |
| [cut-of-last-copy](cut-of-last-copy.md) | an empty conflict offered a clause that had been pasted elsewhere |
| [cut-off-archiver-blocks-standby](cut-off-archiver-blocks-standby.md) | an archiver that was cut off from the cluster kept the other on standby |
| [cut-off-cell-ignores-revocation](cut-off-cell-ignores-revocation.md) | a cell that was cut off served a revoked user for as long as the cut lasted |
| [cut-part-pasted-unmarked](cut-part-pasted-unmarked.md) | a part that was cut from a conflict was pasted unmarked |
| [cut-parts-confirm-wording](cut-parts-confirm-wording.md) | cut parts confirmed guesses at a hidden wording |
| [damaged-accepted-epoch](damaged-accepted-epoch.md) | one damaged file on one coordinator blocked the cold start |
| [damaged-current-file](damaged-current-file.md) | a sequencer with a damaged CURRENT file or no manifest never started |
| [damaged-manifest-discards-store](damaged-manifest-discards-store.md) | one bad sector in RocksDB's manifest cost a sequencer its whole store |
| [damaged-replica-below-level-4](damaged-replica-below-level-4.md) | a downgrade made a damaged replica look intact |
| [damaged-shard-not-copied](damaged-shard-not-copied.md) | a lost replica was not rebuilt while one document was unreadable on the others |
| [damaged-shard-stops-again](damaged-shard-stops-again.md) | a recovered shard stopped again, and its backup failed |
| [damaged-source-leaves-quorum](damaged-source-leaves-quorum.md) | a shard stopped while its third replica caught up from two damaged ones |
| [damaged-stores-discarded](damaged-stores-discarded.md) | one flipped bit on each sequencer emptied every store |
| [decision-applies-to-other-state](decision-applies-to-other-state.md) | concurrent decisions deleted accepted text, or accepted an unreviewed format, without a mark |
| [degraded-followers-block-drain](degraded-followers-block-drain.md) | an owner's replica did not move while both followers were degraded |
| [delayed-check-reopens-dismissal](delayed-check-reopens-dismissal.md) | a dismissed conflict opened again under another ID |
| [deletion-between-keys](deletion-between-keys.md) | a freeze did not wait for the mark of a clause deleted between two keystrokes |
| [deletion-shifts-undo-spans](deletion-shifts-undo-spans.md) | the deletion of much text that a copy had formatted blocked it for seconds |
| [deployment-defaults](deployment-defaults.md) | load balancer defaults, a `noexec` volume and a slow key set stopped users |
| [dismissal-removes-later-conflict](dismissal-removes-later-conflict.md) | a late dismissal removed a conflict that its user never saw |
| [dismissal-repeats-choice](dismissal-repeats-choice.md) | a wording that two users choose appears twice if a third dismisses the conflict |
| [dismissed-conflict-returns](dismissed-conflict-returns.md) | a dismissed conflict was open again after 10 idle seconds |
| [dismissed-conflict-returns-after-recheck](dismissed-conflict-returns-after-recheck.md) | a dismissed conflict returned under a new ID |
| [dismissed-part-marks-kept-text](dismissed-part-marks-kept-text.md) | a dismissed conflict returned on the clause that was kept |
| [diverged-replica-erased](diverged-replica-erased.md) | The last copy of lost edits was overwritten when its sequencer returned |
| [diverged-replica-never-catches-up](diverged-replica-never-catches-up.md) | the survivor of a forced recovery refused every catch-up |
| [drafting-D1](drafting-D1.md) | Ctrl+Z in a dialog or a version preview deleted saved clauses behind it |
| [drafting-D2](drafting-D2.md) | a pasted phrase lost its last space, or got a no-break space |
| [drafting-D3](drafting-D3.md) | formats from a Word style were dropped in a paste |
| [drafting-D4](drafting-D4.md) | a clause number that Word tracks as deleted was pasted as text |
| [drafting-D5](drafting-D5.md) | a copy from a redline had no clause numbers or both, and the redline's formats |
| [drafting-D6](drafting-D6.md) | the redline invented a format change, or hid one |
| [drafting-D7](drafting-D7.md) | a line's format was credited to the user who split or joined it |
| [drafting-D8](drafting-D8.md) | an exported Hebrew sentence ran left to right |
| [drafting-D9](drafting-D9.md) | printed pages carried the start of the token |
| [drafting-D10](drafting-D10.md) | Select All and Copy in a read-only document copied the whole page, without clause numbers |
| [drafting-D11](drafting-D11.md) | clauses pasted from another Lattice document were renumbered without a notice |
| [drafting-D12](drafting-D12.md) | a composition over several lines took two undos |
| [drafting-D13](drafting-D13.md) | a paste from a PDF lost everything after a `<`, and joined its paragraphs |
| [drafting-D14](drafting-D14.md) | a link without a configured gateway blamed the connection after 30 s |
| [drafting-D15](drafting-D15.md) | formatting all of a long contract froze the tab |
| [drafting-smaller-finds](drafting-smaller-finds.md) | misleading notices, plain-text copies and links |
| [drag-across-table-lands-in-removed-cell](drag-across-table-lands-in-removed-cell.md) | a passage with a table that is dragged within its first line lands in a removed cell |
| [drag-into-comment-deletes-contract-text](drag-into-comment-deletes-contract-text.md) | dragging words into a comment or the Find field deletes them from the contract |
| [drain-loses-a-zone](drain-loses-a-zone.md) | a drain beside a restart put two replicas of a shard in one site |
| [duplicate-removal-ends-mark](duplicate-removal-ends-mark.md) | a deleted line returned unmarked next to an undo |
| [early-rejection-of-recovered-edits](early-rejection-of-recovered-edits.md) | `waitUntilSaved()` resolved although recovered edits had been refused |
| [editor-path-shows-json-error](editor-path-shows-json-error.md) | a link to `/editor#…` showed a JSON error |
| [editor-small-faults](editor-small-faults.md) | ten small faults of the editor's page, its copies and its history panel |
| [empty-cluster-accepts-old-seq](empty-cluster-accepts-old-seq.md) | an HTTP caller changed other content than it had read |
| [entry-scans-pending-edit](entry-scans-pending-edit.md) | a copy with 30,000 pending replacements fell behind a busy room |
| [epoch-begins-twice](epoch-begins-twice.md) | the uncommitted log of a resumed owner's first takeover won over the commits of its second |
| [equal-choices-double-suggested-wording](equal-choices-double-suggested-wording.md) | two users chose one wording inside a suggested clause, and got it twice |
| [exact-row-height-clips-text](exact-row-height-clips-text.md) | an export hid text that was typed into a row of an exact height |
| [export-has-deleted-header-text](export-has-deleted-header-text.md) | a header's tracked deletions and hidden text left in the clean copy and the frozen export |
| [export-has-header-of-deleted-section](export-has-header-of-deleted-section.md) | the header of a deleted section left in every export |
| [export-has-private-comments-by-default](export-has-private-comments-by-default.md) | an export through the API had the side's private comments by default |
| [exports-multiply-costs](exports-multiply-costs.md) | exports took references times runs, and lines times marks |
| [failed-stat-erases-base](failed-stat-erases-base.md) | one failed `stat` made the archiver delete an intact base copy |
| [figure-without-samples](figure-without-samples.md) | a benchmark reported a figure without samples as 0 ms, and as met |
| [firefox-ignores-arrow-key](firefox-ignores-arrow-key.md) | Firefox ignores about 1 arrow key in 150 while another user types in the paragraph |
| [forged-mark-names-hidden-author](forged-mark-names-hidden-author.md) | a forged suggestion showed the name of an author from before `historyFrom` |
| [format-confirms-deleted-link](format-confirms-deleted-link.md) | an editor without the history permission confirmed a guess at a deleted link |
| [format-lost-beside-other-deletion](format-lost-beside-other-deletion.md) | a cut word lost its strikethrough unmarked if the word before it was deleted too |
| [format-lost-in-earlier-paste](format-lost-in-earlier-paste.md) | a cut word loses its strikethrough unmarked if it is pasted before the format arrives |
| [format-lost-in-revised-move](format-lost-in-revised-move.md) | a strikethrough was lost, unmarked, if its clause was moved and edited |
| [format-lost-with-its-text](format-lost-with-its-text.md) | a format was lost, unmarked, when its text was concurrently replaced or moved |
| [format-lost-with-short-cut](format-lost-with-short-cut.md) | a format was lost, unmarked, if another user cut under 12 characters and pasted them |
| [format-replay-unbounded](format-replay-unbounded.md) | small format edits made a document's replay take seconds |
| [freeze-admits-last-announcer](freeze-admits-last-announcer.md) | a freeze sealed the late edit of an SDK of 0.3.0 |
| [freeze-keeps-composition](freeze-keeps-composition.md) | after a freeze during a composition, the page showed other text than the frozen one |
| [freeze-precedes-delayed-mark](freeze-precedes-delayed-mark.md) | a freeze seals a collision whose mark waits in a paused gateway |
| [freeze-precedes-undo-mark](freeze-precedes-undo-mark.md) | a freeze sealed an undo that had met another user's older change |
| [freeze-seals-unseen-conflict](freeze-seals-unseen-conflict.md) | the freeze dialog sealed a conflict that it had never listed |
| [freeze-skips-checks-when-frozen](freeze-skips-checks-when-frozen.md) | a freeze that ignored nothing succeeded on a version with open suggestions |
| [freeze-starves-among-typists](freeze-starves-among-typists.md) | a freeze of the latest version got 503 after 15 s among 30 typists |
| [freeze-times-out-among-typists](freeze-times-out-among-typists.md) | a freeze of the latest version is refused while people type |
| [frozen-conflicts-dismissed](frozen-conflicts-dismissed.md) | an editor could dismiss the conflicts of a frozen document |
| [frozen-document-deleted-silently](frozen-document-deleted-silently.md) | a plain DELETE removed a frozen contract, and no node logged it |
| [full-archive-delays-base-copies](full-archive-delays-base-copies.md) | in a full archive, a takeover listed every segment, and expiry delayed base copies |
| [full-disk-refuses-revocations](full-disk-refuses-revocations.md) | one full disk made the HTTP revocations of its shards fail |
| [full-disks-reported-served](full-disks-reported-served.md) | with two full disks nothing was saved, but no shard was reported as unserved |
| [fused-after-backspaces](fused-after-backspaces.md) | a word that Backspaces had fused got no mark |
| [fused-word-moves-unmarked](fused-word-moves-unmarked.md) | a fused word was frozen if its line was revised, moved or cut within 3 s |
| [future-etag-gets-resume-token](future-etag-gets-resume-token.md) | the ETag of a future version got 304 and a resume token |
| [future-stamp-hides-versions](future-stamp-hides-versions.md) | a query by time returned an old version |
| [gaps-copied-beside-intact-replica](gaps-copied-beside-intact-replica.md) | one damaged disk stopped a shard, or left a document unreadable for good |
| [gaps-outrun-intact-replica](gaps-outrun-intact-replica.md) | one bad block made a document unreadable |
| [gateway-joins-cluster-of-most-seeds](gateway-joins-cluster-of-most-seeds.md) | a gateway acknowledged edits in a cluster that ran at most of its seeds' addresses |
| [gateway-starts-in-foreign-cluster](gateway-starts-in-foreign-cluster.md) | a starting gateway that reaches only another cluster joins it |
| [generation-hashes-first-version](generation-hashes-first-version.md) | the generation confirmed guesses of the first version and its creator |
| [grouped-number-unmarked](grouped-number-unmarked.md) | changes to different groups of `1 000 000 000` merged unmarked |
| [grown-mark-keeps-stale-text](grown-mark-keeps-stale-text.md) | an edit stopped a document's conflict checks permanently |
| [guards-1](guards-1.md) | an edit of 4 kB put the sequencers into a crash loop |
| [guards-2](guards-2.md) | one late HTTP edit of 6 kB ended two sequencers |
| [guards-3](guards-3.md) | an editor without the history permission recovered deleted text by guessing |
| [guards-4](guards-4.md) | three legal requests stopped every sequencer, also after a restart |
| [guards-5](guards-5.md) | a redline credited an editor's sentence to the other party |
| [guards-6](guards-6.md) | one user's small format edits delayed everybody's keystrokes by 1 to 2 s |
| [guards-7](guards-7.md) | slow readers at feature level 1 ended a gateway |
| [guards-8](guards-8.md) | queued marks ended a gateway |
| [guards-9](guards-9.md) | a redline ended sequencers with OutOfMemoryError |
| [guards-10](guards-10.md) | one user's marks blocked other users' reads for 11 s |
| [guards-11](guards-11.md) | a wording showed a clause that was deleted before its reader had access |
| [guess-confirms-deleted-conflict](guess-confirms-deleted-conflict.md) | a paste confirms a complete guess at a deleted conflict's text |
| [halt-during-compaction](halt-during-compaction.md) | a sequencer that stopped during a compaction never exited |
| [handover-ends-freeze-wait](handover-ends-freeze-wait.md) | a freeze sealed a collision after its owner's stop |
| [heading-lost-with-its-newline](heading-lost-with-its-newline.md) | a new heading was lost, unmarked, under a concurrently pasted revision |
| [highlight-splits-character](highlight-splits-character.md) | a key was refused with "That change was not made" |
| [history-from-shows-earlier-threads](history-from-shows-earlier-threads.md) | `historyFrom` showed comments on hidden text, and when the document was created |
| [history-from-shows-values-and-authors](history-from-shows-values-and-authors.md) | a token with `historyFrom` got replaced attribute values and earlier authors |
| [hold-permits-comment-changes](hold-permits-comment-changes.md) | a legal hold permitted sharing and resolving a thread |
| [http-suggestions-share-id](http-suggestions-share-id.md) | two users' HTTP suggestions shared an ID, and one lost a deletion |
| [idempotency-key-hashes-spacing](idempotency-key-hashes-spacing.md) | a refused freeze succeeded under the same key with other JSON spacing |
| [import-outruns-archiver](import-outruns-archiver.md) | an import left the archiver minutes behind |
| [import-retries-forever](import-retries-forever.md) | an import into a frozen document asked for retries forever |
| [inherited-space-is-ignored](inherited-space-is-ignored.md) | an import joined words whose spaces an ancestor preserved |
| [insert-in-struck-range](insert-in-struck-range.md) | a word typed in a concurrently struck range stays unstruck, with no mark |
| [insert-lacks-concurrent-format](insert-lacks-concurrent-format.md) | an insert lacked the concurrent format of the text around it, unmarked |
| [intact-replica-copies-owner](intact-replica-copies-owner.md) | An owner that had lost a document made the intact replicas erase it |
| [interrupted-restore](interrupted-restore.md) | `verify` and `backup` accepted a cluster whose restore was interrupted |
| [java-checked-exception](java-checked-exception.md) | the Java client hung after a callback threw a checked exception |
| [java-token-queue](java-token-queue.md) | the Java client kept losing connections after its token service had recovered |
| [joining-test-exceeds-queue](joining-test-exceeds-queue.md) | a browser test failed when its window opened slowly |
| [known-choice-reverts-later-changes](known-choice-reverts-later-changes.md) | choosing a wording reverted a third user's deletion or format |
| [known-freeze-latest-races-undo](known-freeze-latest-races-undo.md) | a freeze of the latest version sealed an undo that reopened a conflict |
| [known-freeze-precedes-original](known-freeze-precedes-original.md) | a freeze sealed an edit whose original had not arrived |
| [known-in-0.4.0](known-in-0.4.0.md) | the bugs that testers found in release 0.4.0, each with its fix and test |
| [known-in-0.5.0](known-in-0.5.0.md) | the bugs that were known in 0.5.0, and those found since |
| [known-not-never](known-not-never.md) | late inserts of `not` and `never` at one index both stayed without a mark |
| [known-prefix-and-suffix](known-prefix-and-suffix.md) | a prefix and a suffix that two online users added to one word got no mark |
| [known-reused-client-seq](known-reused-client-seq.md) | another delta under a saved ID got 200 |
| [lagging-gateway-sends-hidden-text](lagging-gateway-sends-hidden-text.md) | a lagging gateway sent text from before `historyFrom` or the token's issue time |
| [large-creation-times-out-in-benchmark](large-creation-times-out-in-benchmark.md) | the noisy-neighbor test timed out in its setup |
| [large-entry-expires-leases](large-entry-expires-leases.md) | On links of 100 Mbit/s or less, one large paste moved every shard of its owner and took over 10 s |
| [large-original-unchecked](large-original-unchecked.md) | an overtaken HTTP edit with over 4 MiB of formats was never checked for conflicts |
| [large-record-loses-last-keys](large-record-loses-last-keys.md) | a tab with over 250,000 unsaved characters lost its last keys |
| [late-change-of-twice-moved-suggestion](late-change-of-twice-moved-suggestion.md) | a late change of suggested text that had moved twice was lost without a mark |
| [late-edit-after-large-entries](late-edit-after-large-entries.md) | one late keystroke still filled every sequencer's heap, after images or edits throughout a formatted text |
| [late-edit-ends-sequencers](late-edit-ends-sequencers.md) | one late keystroke put every sequencer into a crash loop |
| [late-edits-block-other-checks](late-edits-block-other-checks.md) | one user's late edits delayed other documents' conflict lists and freezes |
| [late-extension-revokes-later-token](late-extension-revokes-later-token.md) | a paused gateway's extension revoked a token that was issued after the confirmation |
| [length-marks-every-paste](length-marks-every-paste.md) | a user who may not read a deleted conflict got a false mark on every paste of that length |
| [level-3-reload-adds-marks](level-3-reload-adds-marks.md) | conflicts appear without an edit, if their marks were stored below level 4 |
| [level-4-builds-differ](level-4-builds-differ.md) | two builds at feature level 4 had to work together |
| [level-4-wording-shows-deleted-text](level-4-wording-shows-deleted-text.md) | at feature level 4, a wording showed text from between two tokens |
| [line-format-on-wrong-line](line-format-on-wrong-line.md) | a line format landed on another line after a concurrent split or join |
| [line-repair-accepts-suggested-format](line-repair-accepts-suggested-format.md) | the repair of line formats applied a suggested format directly |
| [lone-verdict-blocks-readiness](lone-verdict-blocks-readiness.md) | a current follower stayed unready while it alone judged its owner degraded |
| [long-mark-lost-on-revision](long-mark-lost-on-revision.md) | a long mark was lost when its passage was pasted with another first word |
| [long-marks-mark-unrelated-paste](long-marks-mark-unrelated-paste.md) | deleted long conflicts marked a large unrelated paste, and delayed a listing by 40 s |
| [long-queue-omits-sources](long-queue-omits-sources.md) | behind 500 pending edits, a move or an undo returned deleted text without a mark |
| [long-round-trip-never-opens](long-round-trip-never-opens.md) | at a round trip of 8 s, only the first key was saved |
| [lost-coordinator-returns](lost-coordinator-returns.md) | a coordinator that was declared lost returned, and undid `force-recover` |
| [lost-format-marks-boilerplate](lost-format-marks-boilerplate.md) | a new clause was marked because it began like a deleted struck one |
| [lost-heads](lost-heads.md) | documents that 0.3.0 had stored as absent stayed absent after the upgrade |
| [lost-segment-stops-every-shard](lost-segment-stops-every-shard.md) | one damaged segment dropped the later edits of unaffected shards |
| [lost-step-of-move](lost-step-of-move.md) | one lost coordinator write around a move still let two histories serve |
| [manifest-has-request-ids](manifest-has-request-ids.md) | 0.3.0 could not restore a level 3 backup that had a revocation |
| [many-shards-collapse](many-shards-collapse.md) | a cluster with 8,192 shards collapsed without a fault |
| [mark-stays-after-restore](mark-stays-after-restore.md) | correct text stayed marked after a restore |
| [mark-without-its-format](mark-without-its-format.md) | an acceptance set a format that no export had shown |
| [marks-lost-with-their-context](marks-lost-with-their-context.md) | an undo or a restore brought merged text back unmarked |
| [masked-resumes-block-event-loop](masked-resumes-block-event-loop.md) | one viewer's masked resumes delayed other documents' keystrokes by seconds |
| [mismatched-tls-key](mismatched-tls-key.md) | a gateway whose key did not match its certificate was ready, and served nobody |
| [missing-document-inspection](missing-document-inspection.md) | `admin document` did not say that a document is missing |
| [missing-table-file](missing-table-file.md) | a sequencer with a missing table file never started |
| [missing-unused-part-is-refused](missing-unused-part-is-refused.md) | a file was refused for an absent part that nothing used |
| [move-counts-two-stale-replicas](move-counts-two-stale-replicas.md) | a moving shard stayed unserved after a power loss and one empty disk |
| [moved-choice-loses-mark](moved-choice-loses-mark.md) | an undo or a restore brings merged text back unmarked after its choice was moved |
| [moved-clause-returns-deleted-word-of-note](moved-clause-returns-deleted-word-of-note.md) | moving a clause returns a deleted word of its footnote, unmarked |
| [moved-revision-repeats-clause](moved-revision-repeats-clause.md) | an author who chose its own wording twice got the clause twice |
| [moved-table-loses-threads-and-authors](moved-table-loses-threads-and-authors.md) | moving a table or a footnote detaches its comments, and credits its text to the mover |
| [moved-table-returns-deleted-word](moved-table-returns-deleted-word.md) | moving a table returns a word that another user deleted, unmarked |
| [nested-undos-repeat-word](nested-undos-repeat-word.md) | two undos of unequal, overlapping deletions restore the shared word twice |
| [new-owner-ends-mark-at-paste](new-owner-ends-mark-at-paste.md) | after an owner change, a paste of unmarked text ended a mark |
| [new-owner-marks-other-text](new-owner-marks-other-text.md) | a new or reloaded owner marked other text than its predecessor |
| [new-owner-misses-repeated-cut](new-owner-misses-repeated-cut.md) | a new owner left some undeclared pastes of marked text unmarked |
| [new-text-matches-shared-deletion](new-text-matches-shared-deletion.md) | new text gets a false mark if it overlaps text that two users deleted there |
| [ninth-original-skipped](ninth-original-skipped.md) | an edit after eight pending originals was never checked |
| [object-lock-refuses-writes](object-lock-refuses-writes.md) | a bucket with a default Object Lock retention refused every write |
| [offline-dismissal-lost](offline-dismissal-lost.md) | a conflict that was kept offline returned after a reload |
| [one-sequencer-blocks-revocations](one-sequencer-blocks-revocations.md) | one sequencer without the coordinators made HTTP revocations fail |
| [one-slow-gateway-link](one-slow-gateway-link.md) | typists stay on a gateway whose link from their owner is slow |
| [one-way-cut-degrades-gateway](one-way-cut-degrades-gateway.md) | a zone that received nothing degraded the only working gateway |
| [one-way-cut-delays-moves](one-way-cut-delays-moves.md) | after a cut in one direction between two sites, edits waited over 5 s in 7% of the seeds |
| [open-fails-at-long-round-trip](open-fails-at-long-round-trip.md) | a document does not open at a round trip of several seconds |
| [open-mark-ignores-paste](open-mark-ignores-paste.md) | a mark stayed behind when its text was pasted elsewhere |
| [operator-1](operator-1.md) | after a restore, a new replica lost each frozen or marked document |
| [operator-2](operator-2.md) | a long backup gave up at its first failover |
| [operator-3](operator-3.md) | one flipped byte stopped `admin verify` and every backup |
| [operator-4](operator-4.md) | After `force-recover --lost-coordinators`, the sequencers deleted the only copies of moved shards |
| [operator-5](operator-5.md) | A restarted sequencer passed `/readyz` before it had caught up, so the next restart stopped editing for 5 to 14 s |
| [operator-6](operator-6.md) | `admin status` said HEALTHY while two sequencers could not reach each other, and stopping the third stopped all editing |
| [operator-7](operator-7.md) | `raise-level` ignored a drained sequencer of an earlier release |
| [operator-8](operator-8.md) | `GET /authors` answered 200 for a deleted or absent document |
| [oracle-follows-joined-mark](oracle-follows-joined-mark.md) | the simulator demanded a mark on unrelated padding |
| [outdated-coordinator-joins](outdated-coordinator-joins.md) | a coordinator of an earlier release joined at a level that it does not support |
| [outdated-replica-is-no-source](outdated-replica-is-no-source.md) | a document stayed unreadable although a replaced or outdated replica had it |
| [outline-moves-under-press](outline-moves-under-press.md) | in Firefox, a click on the outline missed its clause |
| [overlap-past-document-end](overlap-past-document-end.md) | an `overlap` event covered other words, or ended after the document |
| [overridden-change-before-window](overridden-change-before-window.md) | after an owner change, text returned unmarked without a concurrent format |
| [own-word-deletion-unmarked](own-word-deletion-unmarked.md) | `USD 1250` against `USD ` was frozen as `USD 1`, unmarked |
| [owner-change-delays-checks](owner-change-delays-checks.md) | a backlog of conflict checks ends late if its shard moves meanwhile |
| [panel-shows-user-ids](panel-shows-user-ids.md) | the conflict panel and the freeze notice showed IDs instead of names |
| [partial-cut-grows-mark](partial-cut-grows-mark.md) | a mark grew over unrelated clauses, or missed a pasted part |
| [partial-restore-cannot-be-deleted](partial-restore-cannot-be-deleted.md) | an interrupted restore of a document left a copy that could not be deleted |
| [partial-snapshot-seq-0](partial-snapshot-seq-0.md) | an `OPEN` made a gateway load one snapshot repeatedly |
| [paste-before-deletion](paste-before-deletion.md) | a clause that was pasted before its original was deleted lost its conflict |
| [paste-counts-as-typing](paste-counts-as-typing.md) | another typist's space beside a pasted word was unmarked |
| [paste-from-libreoffice](paste-from-libreoffice.md) | a paste from LibreOffice lost labels and tabs, and stored a part of a comment |
| [paste-from-terminal-or-markdown](paste-from-terminal-or-markdown.md) | a paste kept `[32m`, or dropped struck text |
| [paste-from-web-page](paste-from-web-page.md) | a paste from a web page changed numbers without a notice |
| [paste-fuses-laid-out-numbers](paste-fuses-laid-out-numbers.md) | a paste moved a field's value, fused numbers or dropped visible text |
| [paste-joins-floated-letter](paste-joins-floated-letter.md) | a floated `A ` and `Buyer` were pasted as `ABuyer`, without a notice |
| [paste-joins-margin-number](paste-joins-margin-number.md) | clause `5` and its `30 days` were pasted as `530 days` |
| [paste-joins-spaced-flex-items](paste-joins-spaced-flex-items.md) | the flex items `10` and `500` were pasted as `10500`, without a notice |
| [paste-loses-references](paste-loses-references.md) | a paste lost section references, or changed meaning or numbers without a notice |
| [paste-notice-for-columns](paste-notice-for-columns.md) | a paste of a page's columns got a false notice about spaces |
| [paste-splits-at-word-break](paste-splits-at-word-break.md) | `12<wbr>50` in an inline flex element was pasted as `12 50` |
| [paste-splits-flex-items](paste-splits-flex-items.md) | a paste put a space into `$1,250.50` |
| [paste-splits-floated-digit](paste-splits-floated-digit.md) | a floated first digit was pasted as `3 0 days` |
| [paste-splits-padded-words](paste-splits-padded-words.md) | a paste stored `N o party` and `1, 500,000` |
| [pasted-export-loses-line-format](pasted-export-loses-line-format.md) | a pasted HTML export lost the format of its last line |
| [pending-edit-before-window](pending-edit-before-window.md) | after an owner change, a reverted deletion stayed unmarked |
| [previous-owner-hides-current-version](previous-owner-hides-current-version.md) | a new gateway never recognized the current version of a 0.5.0 owner |
| [price-list-exceeds-import-memory](price-list-exceeds-import-memory.md) | a price list of 3,000 rows was refused by an undocumented memory limit |
| [probe-backlog-doubles-probation](probe-backlog-doubles-probation.md) | after a partition, a healthy sequencer reported itself degraded for minutes |
| [probe-leaks-socket](probe-leaks-socket.md) | a coordinator kept a socket for each probe of a silent member |
| [procedures-1](procedures-1.md) | Long after `force-recover`, one empty disk overwrote two intact replicas |
| [procedures-2](procedures-2.md) | a repeated restore erased acknowledged edits |
| [procedures-3](procedures-3.md) | a conflict of release 0.2.0 was lost when its clause was moved or a choice was undone |
| [procedures-4](procedures-4.md) | a restore succeeded, but a contract answered 410 |
| [procedures-5](procedures-5.md) | a conflict that the SDK of 0.2.0 reported was dropped |
| [procedures-6](procedures-6.md) | a restore ignored the target's feature level |
| [progressing-download-is-hedged](progressing-download-is-hedged.md) | the SDK repeats a download that is making progress |
| [provisional-original-wrong-indexes](provisional-original-wrong-indexes.md) | a check marked the wrong words, or failed and marked the whole document |
| [quote-search-blocks-threads](quote-search-blocks-threads.md) | a suggester's threads held the owner's content threads for minutes |
| [reader-stops-at-overlay](reader-stops-at-overlay.md) | a conflict check failed on an entry that existed |
| [reader-text-jumps-once](reader-text-jumps-once.md) | a reader's text jumps once while others edit above it |
| [record-1](record-1.md) | a refused freeze froze the document later, and a confirmed name was lost |
| [record-2](record-2.md) | one request named a version twice, over a later name |
| [record-3](record-3.md) | a mark and a freeze both succeeded |
| [record-4](record-4.md) | a repeated PUT reopened a dismissed conflict |
| [record-5](record-5.md) | the history showed an author's ID instead of the name |
| [record-6](record-6.md) | a reader is stale for over 2 s after a short partition |
| [record-falsely-partly-saved](record-falsely-partly-saved.md) | a record of 0.5.0 was deleted as "saved by another window", although the log had none of it |
| [record-versions-reused](record-versions-reused.md) | a lost coordinator write during a move lost acknowledged edits |
| [recovery-deletes-last-copy](recovery-deletes-last-copy.md) | a recovery and an offline user each deleted one copy of a doubled wording |
| [recovery-ignores-next-replicas](recovery-ignores-next-replicas.md) | `force-recover` ignored the next replicas of a move |
| [recovery-misses-leased-logs](recovery-misses-leased-logs.md) | `force-recover` continued from an outdated copy while every replica ran |
| [recovery-needs-seventh-stream](recovery-needs-seventh-stream.md) | with six documents on HTTP streams, stored edits were not saved |
| [redirect-doubles-return-delay](redirect-doubles-return-delay.md) | a redirect counted as a return, and doubled the delay of the next one |
| [redirect-limit-outlasts-return](redirect-limit-outlasts-return.md) | a client stayed outside its document's cell for two return delays |
| [redline-credits-bystander](redline-credits-bystander.md) | a redline credited a change to a user who had only written the text, or undone their own edit |
| [redline-credits-copies](redline-credits-copies.md) | a redline credits a sentence of copied phrases to their writer |
| [redline-credits-deletion-to-creator](redline-credits-deletion-to-creator.md) | a redline credited a deletion to a user who deleted nothing |
| [redline-credits-deletion-to-restorer](redline-credits-deletion-to-restorer.md) | two restores gave a deletion to the restorer |
| [redline-credits-inherited-format](redline-credits-inherited-format.md) | a redline credited a format to the user who retyped a number in it |
| [redline-joins-unrelated-clauses](redline-joins-unrelated-clauses.md) | a deleted clause and a new subclause showed as one line with a changed level |
| [refused-coordinator-was-ready](refused-coordinator-was-ready.md) | a rolling upgrade from below level 4 stopped every coordinator |
| [refused-delete-reported-as-recovered](refused-delete-reported-as-recovered.md) | a refused deletion was reported as recovered after 5 s |
| [rejected-clause-joins-text-to-table](rejected-clause-joins-text-to-table.md) | rejecting a suggested last clause moves the previous clause into a table's cell |
| [rejected-column-stays](rejected-column-stays.md) | a rejected column or row stays if anyone has since added a row or column |
| [rejected-edit-is-saved](rejected-edit-is-saved.md) | an edit that both clients had reported as rejected was saved afterwards |
| [rejected-footnote-moves-text-to-next-note](rejected-footnote-moves-text-to-next-note.md) | rejecting a footnote moves another user's words into the next footnote |
| [rejected-footnote-turns-clause-into-note](rejected-footnote-turns-clause-into-note.md) | rejecting the first footnote turns the last clause into a footnote's text |
| [rejected-reference-breaks-direct-reference](rejected-reference-breaks-direct-reference.md) | rejecting a suggested reference breaks another user's direct one |
| [rejecting-all-leaves-conflict](rejecting-all-leaves-conflict.md) | rejecting all suggestions left a conflict on a word that nobody had touched |
| [rejection-erases-format-sent-with-suggestion](rejection-erases-format-sent-with-suggestion.md) | a rejection erased a direct format that was sent together with a suggested one |
| [rejection-erases-saved-format](rejection-erases-saved-format.md) | a rejection or an undo removed another user's saved format, unmarked |
| [rejection-leaves-remains](rejection-leaves-remains.md) | a rejection left a line break or a conflict mark |
| [rejection-returns-row-of-deleted-table](rejection-returns-row-of-deleted-table.md) | rejecting a suggested row deletion returns an empty row of a deleted table |
| [reload-after-restore-loses-text](reload-after-restore-loses-text.md) | the editor advised a reload that discards the only copy |
| [renamed-retry](renamed-retry.md) | a retry with another display name in its token counted as a new write |
| [renewed-certificate-not-loaded](renewed-certificate-not-loaded.md) | a gateway served its expired certificate, and stayed ready |
| [reopened-conflict-lacks-wordings](reopened-conflict-lacks-wordings.md) | after a failover, the undo of a choice brought back no wordings |
| [repair-entry-changes-text](repair-entry-changes-text.md) | the owner's repair of a choice made wrong text that could be frozen |
| [repair-erases-saved-changes](repair-erases-saved-changes.md) | the owner's repair deleted saved formats, suggestions, threads and pastes, unmarked |
| [repair-extends-thread](repair-extends-thread.md) | a repair extended a thread to the whole restored clause |
| [repair-leaves-upload-index](repair-leaves-upload-index.md) | a repaired replica had a wrong list of unfinished uploads |
| [repeated-write-fails-own-precondition](repeated-write-fails-own-precondition.md) | a saved write's repetition got 412 |
| [replaced-thread-reappears](replaced-thread-reappears.md) | a thread on replaced text was no longer hidden once the replacement was moved |
| [replay-forgets-repaired-copy](replay-forgets-repaired-copy.md) | a late deletion in a repaired copy was lost without a mark |
| [report-outlives-choice](report-outlives-choice.md) | a false mark stays after a choice |
| [reports-1](reports-1.md) | a gateway acknowledged edits that production never got |
| [reports-2](reports-2.md) | one coordinator disk from before a restore overwrote the other two |
| [reports-3](reports-3.md) | a sequencer of the lost cluster made a later restart stop every shard |
| [reports-4](reports-4.md) | `admin revoke` of a non-ASCII user revoked nobody |
| [reports-5](reports-5.md) | two backups into one directory both succeeded, and could not be restored |
| [reports-6](reports-6.md) | new credentials or a new JWT secret stop the editors who are behind |
| [resaved-draft-has-suggestions](resaved-draft-has-suggestions.md) | a draft that LibreOffice had only saved came back with suggestions |
| [resend-waits-for-own-conflict-check](resend-waits-for-own-conflict-check.md) | the resend of a saved, conflicting edit got 429 for about 10 s |
| [restart-during-clock-step-erases-history](restart-during-clock-step-erases-history.md) | an archiver that started during a forward step of all clocks deleted the history |
| [restore-applies-dropped-changes](restore-applies-dropped-changes.md) | a restore applied a lift and a deletion that a forced recovery had dropped |
| [restore-buffers-every-target-shard](restore-buffers-every-target-shard.md) | a restore into more shards ran out of memory |
| [restore-drops-stored-mark](restore-drops-stored-mark.md) | a restore of other text ended a stored mark |
| [restore-leaves-thread-empty](restore-leaves-thread-empty.md) | a restore left a thread empty, although its user had deleted the text |
| [restore-marks-unrelated-number](restore-marks-unrelated-number.md) | a restore marked an unrelated number |
| [restore-misses-open-conflict](restore-misses-open-conflict.md) | a restore brought back a merge while its mark stayed on a remainder elsewhere |
| [restore-misses-part-of-word](restore-misses-part-of-word.md) | a restore brought back a conflict within a word, unmarked |
| [restore-misses-replaced-conflict](restore-misses-replaced-conflict.md) | a restore brought back a merge whose mark a later conflict had replaced |
| [restore-past-component-limit](restore-past-component-limit.md) | a very large restore reverted concurrent edits |
| [restore-reads-large-segments](restore-reads-large-segments.md) | a backup's restore ran out of a heap of 64 MB |
| [restore-retains-chance-matches](restore-retains-chance-matches.md) | a restore left fragments such as `Sellercompete withBuyer` |
| [restore-silent-during-revocations](restore-silent-during-revocations.md) | `admin restore` printed nothing for 83 s |
| [restore-spills-covered-log](restore-spills-covered-log.md) | a restore filled its temporary directory with log that its base copies already held |
| [restored-revocations-lose-quota](restored-revocations-lose-quota.md) | a restore moved every revocation into the operators' reserve |
| [restored-thread-stays-hidden](restored-thread-stays-hidden.md) | a thread stayed hidden although its text had returned |
| [resubmission-drops-deletion](resubmission-drops-deletion.md) | a resubmission dropped a deletion and kept its replacement: "350200" |
| [resubmission-hides-conflicts](resubmission-hides-conflicts.md) | a suggester's resubmitted edits collided without a mark |
| [resubmission-misses-merged-word](resubmission-misses-merged-word.md) | a resubmitted replacement merged unmarked with a deletion one character away: "It must pay" |
| [resubmission-omits-changes](resubmission-omits-changes.md) | a resubmission dropped decisions and formats, and reported them as saved |
| [resume-token-keeps-rotated-key](resume-token-keeps-rotated-key.md) | an editor stopped after two rotations of keys |
| [retraction-misses-renewed-mark](retraction-misses-renewed-mark.md) | a quick redo left the mark of its undo, or removed it permanently |
| [return-delay-after-faults](return-delay-after-faults.md) | a client stayed outside its document's cell after two faults |
| [returned-annex-takes-minutes](returned-annex-takes-minutes.md) | a returned draft with a long annex held a conversion thread for minutes |
| [returned-header-amount-is-unreported](returned-header-amount-is-unreported.md) | a changed amount in a returned footer was not reported |
| [retyped-character-marked](retyped-character-marked.md) | a key that equals a character which two users deleted at once gets a false mark |
| [revision-by-other-user](revision-by-other-user.md) | a revised clause that another user pasted lost its mark |
| [revocation-audit-stalls-typing](revocation-audit-stalls-typing.md) | with 95,000 revocations, a coordinator's restart stalled typing for seconds |
| [revocation-precedes-its-copy](revocation-precedes-its-copy.md) | a revocation was confirmed up to 10 s before a sequencer had it on disk |
| [revocations-delay-restart](revocations-delay-restart.md) | with many revocations, a sequencer's restart delays typing |
| [revoke-fails-during-upgrade](revoke-fails-during-upgrade.md) | `admin revoke` failed while an owner ran 0.4.0 |
| [route-omits-stalled-gateway](route-omits-stalled-gateway.md) | a test found a document's clients on both gateways |
| [salvage-leaves-lost-ranges](salvage-leaves-lost-ranges.md) | a sequencer stayed slow after a salvage |
| [salvage-loses-preceding-document](salvage-loses-preceding-document.md) | a salvage made the intact document before a bad block unreadable |
| [salvage-loses-tombstone](salvage-loses-tombstone.md) | a salvage lost the tombstone of a document that had a bad block |
| [salvage-needs-more-space](salvage-needs-more-space.md) | a damaged sequencer did not start with the documented free space |
| [salvage-skips-readable-documents](salvage-skips-readable-documents.md) | four bad blocks cost 17 documents |
| [saved-request-repeats-as-403](saved-request-repeats-as-403.md) | the repetition of a saved request got 403 |
| [scroll-anchor-lays-out-every-line](scroll-anchor-lays-out-every-line.md) | a scrolled editor stalled for up to a second in a busy room |
| [second-document-restore-is-skipped](second-document-restore-is-skipped.md) | a second restore of a document to another time wrote nothing |
| [second-paste-depends-on-owner](second-paste-depends-on-owner.md) | after an owner change, a second paste of one cut had fewer marks |
| [second-properties-are-ignored](second-properties-are-ignored.md) | a clause with two elements of properties lost its number |
| [second-revocation-misses-used-token](second-revocation-misses-used-token.md) | a second revocation missed a token that was in use |
| [second-undo-after-redo-unmarked](second-undo-after-redo-unmarked.md) | after one user's undo and redo of a shared deletion, the other's undo is unmarked |
| [select-all-is-quadratic](select-all-is-quadratic.md) | Select All blocks the tab of a long contract |
| [shard-stays-in-two-cells](shard-stays-in-two-cells.md) | After a cell with a lost sequencer was drained, its shards stayed spread over several cells |
| [shared-thread-vanishes](shared-thread-vanishes.md) | a thread vanished for the user who shared it, and a reply did not reach the other side |
| [short-deletion-marks-equal-word](short-deletion-marks-equal-word.md) | a word that was deleted under a concurrent format marked any later insert of that word |
| [shorter-link-refused-after-rotation](shorter-link-refused-after-rotation.md) | the editor refuses a valid link after a key rotation |
| [simulator-false-failures](simulator-false-failures.md) | four seeds failed although the product was right |
| [simulator-late-witness-and-syn](simulator-late-witness-and-syn.md) | two seeds failed on a true rollback detection, and on a connect without SYN retransmission |
| [simulator-reads-damage-marker](simulator-reads-damage-marker.md) | the simulator failed while it waited for a repair |
| [simulator-timeouts](simulator-timeouts.md) | a few seeds missed a timeout of the simulator after their faults had ended |
| [sixth-stream-stalls-saving](sixth-stream-stalls-saving.md) | behind a proxy with a login cookie, a sixth tab stalled the other five |
| [slow-clock-selects-later-version](slow-clock-selects-later-version.md) | a query by time returned text that was written after that time |
| [slow-destination-refuses-creations](slow-destination-refuses-creations.md) | a slow archive destination made creations fail |
| [slow-link-stops-two-archivers](slow-link-stops-two-archivers.md) | on slow links, two archivers replaced each other and the archive stopped |
| [slow-machine-delays-commits](slow-machine-delays-commits.md) | one slow machine with a sequencer and the leading coordinator delayed every document |
| [slow-mark-replay](slow-mark-replay.md) | listing conflicts and freezing took 14 to 22 s after every idle period |
| [slow-request-closes-link](slow-request-closes-link.md) | one request that waited 60 s failed other users' requests to that owner |
| [slow-storage-leaves-origin](slow-storage-leaves-origin.md) | the editor left the origin that held its unsaved edits |
| [small-clock-error-hides-versions](small-clock-error-hides-versions.md) | a query by time returns an old version after a clock ran minutes ahead |
| [small-file-holds-conversion-thread](small-file-holds-conversion-thread.md) | a file of 6 kB held a conversion thread for minutes, also after its client had left |
| [small-inserts-delay-conflict-lists](small-inserts-delay-conflict-lists.md) | one user's small inserts delayed other users' conflict lists by up to 39 s |
| [sorted-table-hides-tracked-change](sorted-table-hides-tracked-change.md) | a returned draft with a sorted table lost its tracked changes |
| [stale-delegate-position](stale-delegate-position.md) | a delegate's position of a lost entry replaced an acknowledged one |
| [stale-retraction-removes-conflict](stale-retraction-removes-conflict.md) | a delayed `DELETE ?reverted=true` removed a reopened conflict |
| [stale-revocation](stale-revocation.md) | a delayed attempt of a revocation revoked the token that was issued after it |
| [stalled-gateway-serves-revoked-token](stalled-gateway-serves-revoked-token.md) | a revoked token edited, deleted and read through a gateway that was paused or cut off |
| [stalled-typists-marked](stalled-typists-marked.md) | two whole sentences at one index got a false mark on slow links that stall |
| [status-during-removal](status-during-removal.md) | admin status reported a missing node and unserved shards during a remove-node |
| [status-omits-next-replica](status-omits-next-replica.md) | `admin status` did not name all sequencers that an unserved shard waited for |
| [stopped-text-after-reload](stopped-text-after-reload.md) | a reload hid unsaved text if the document no longer opened |
| [storage-1](storage-1.md) | a restored document answered 404 after it was frozen |
| [storage-2](storage-2.md) | a shard stayed unserved after a restored document was edited and the sequencers crashed |
| [storage-3](storage-3.md) | one unreadable sector on the owner blocked a document indefinitely |
| [storage-4](storage-4.md) | After a sequencer returned to a snapshot, an acknowledged edit was lost and its number reused |
| [storage-5](storage-5.md) | One damaged sector in one coordinator's log made the sequencers delete up to 18 of 18 replicas |
| [storage-6](storage-6.md) | After a coordinator restarted from a snapshot, moves were undone and the sequencers deleted every replica |
| [storm-omits-check-reads](storm-omits-check-reads.md) | `reconnect-storm` did not count the snapshot reads of conflict checks |
| [successive-copies-end-late](successive-copies-end-late.md) | several drains in a row missed the simulator's timeout for a repair |
| [suggested-choice-ends-conflict](suggested-choice-ends-conflict.md) | a suggested choice ended its conflict, also after its rejection |
| [suggested-format-ends-gateway](suggested-format-ends-gateway.md) | a suggested format of 30 kB ended the gateway |
| [suggested-image-replacement-is-refused](suggested-image-replacement-is-refused.md) | a suggester cannot insert an image over another |
| [suggested-line-break-reads-paragraph](suggested-line-break-reads-paragraph.md) | a suggester's line breaks in a long paragraph blocked the event loop |
| [suggested-merge-shifts-columns](suggested-merge-shifts-columns.md) | a suggested merge of cells adds two columns, and moves values out of their columns |
| [suggester-dates-comment](suggester-dates-comment.md) | a suggester's returned draft could date that user's comment in any year |
| [suggester-format-of-unsent-text](suggester-format-of-unsent-text.md) | a suggester who formatted their own offline text and closed the tab lost all of it |
| [suggester-formats-slow-typing](suggester-formats-slow-typing.md) | a suggester's offline formats made later edits slow |
| [suggester-line-repair-repeats](suggester-line-repair-repeats.md) | a suggester's recovery repeated every second after a concurrent line format |
| [suggester-marks-conflict](suggester-marks-conflict.md) | a suggester's `markedRanges` opens a conflict |
| [suggester-marks-stall-owner](suggester-marks-stall-owner.md) | a suggester's marks stopped a document, and other tenants' typing |
| [suggester-recovery-never-ends](suggester-recovery-never-ends.md) | a suggester's stored edits were neither saved nor returned |
| [suggestion-cannot-be-rejected](suggestion-cannot-be-rejected.md) | no request could reject a very large suggestion |
| [suggestion-causes-repair](suggestion-causes-repair.md) | a suggestion made the owner delete text that no editor had deleted |
| [suggestion-confirms-removed-link](suggestion-confirms-removed-link.md) | a suggestion's status confirmed a guess of a removed link |
| [suggestion-ends-conflict](suggestion-ends-conflict.md) | a suggestion ended a conflict, and its rejection did not open it again |
| [suggestion-list-ends-gateways](suggestion-list-ends-gateways.md) | one viewer's list of suggestions ended every gateway |
| [suggestion-merges-number-unmarked](suggestion-merges-number-unmarked.md) | an offline suggestion and a direct edit merge to a number that nobody wrote, and a freeze succeeds |
| [tab-claims-live-record](tab-claims-live-record.md) | another tab claimed a live tab's record, and its offline session was not saved |
| [template-keeps-deleted-text](template-keeps-deleted-text.md) | the template kept texts of a deleted text box, table and list |
| [term-ends-during-commit](term-ends-during-commit.md) | a coordinator failed to stop, or kept an old value, when its term ended during a commit |
| [text-input-across-lines](text-input-across-lines.md) | text from an input method was saved wrongly over several paragraphs |
| [third-user-choice-ends-two-conflicts](third-user-choice-ends-two-conflicts.md) | a third user's choice also ended another conflict on the same range |
| [thread-confirms-hidden-text](thread-confirms-hidden-text.md) | a thread's range confirmed guesses of hidden text, one character at a time |
| [time-restore-omits-comments](time-restore-omits-comments.md) | a restore to a time omitted earlier comments, names and dismissals |
| [timely-letters-unmarked](timely-letters-unmarked.md) | simultaneous changes to one word stayed unmarked without an SDK |
| [timeout-before-poll](timeout-before-poll.md) | a busy Java client left gateways whose heartbeats it had not read |
| [together-1](together-1.md) | an offline undo deleted a letter that another user had saved |
| [together-2](together-2.md) | undo did not bring back a word that another user's text contained |
| [together-3](together-3.md) | the text moved under a reader in Chromium |
| [together-4](together-4.md) | two different choices of wording ended a conflict silently |
| [together-5](together-5.md) | two prices merged to `300500` with no mark, after a one-way link failure and a closed tab |
| [together-6](together-6.md) | a new link just before the expiry left the page offline |
| [together-7](together-7.md) | undo of Enter joined another user's paragraph to the next, with no mark |
| [together-8](together-8.md) | after a long reconnection, typing was saved at the end of the contract |
| [together-9](together-9.md) | two users who each added a clause or a sentence with a number got a false conflict |
| [together-10](together-10.md) | other screens widened a selection by text typed at its start |
| [together-11](together-11.md) | a saved deletion was reverted when another user removed and restored the text around it |
| [together-12](together-12.md) | the rest of a sentence was saved in the next clause, with no mark |
| [together-13](together-13.md) | no wordings were offered if an author's last key, however old, was a Backspace |
| [together-14](together-14.md) | after her own Enter, a user typed in another user's new line |
| [together-15](together-15.md) | Ctrl+Z removed an older piece of the user's own text |
| [token-expires-during-page-load](token-expires-during-page-load.md) | the token renewal tests depended on the machine's speed |
| [token-stays-in-url](token-stays-in-url.md) | every copy put the token on the system clipboard |
| [token-times](token-times.md) | a token with an extreme `exp` or a future `iat` stayed valid |
| [truncated-response-erases-base](truncated-response-erases-base.md) | one truncated S3 response made the archiver delete an intact base copy |
| [two-active-archivers](two-active-archivers.md) | on a slow S3 server, both archivers stayed active |
| [two-sentences-marked](two-sentences-marked.md) | two sentences that were typed at one index got a false mark after a short disconnect |
| [typed-numbers-marked](typed-numbers-marked.md) | two typists who each began a number before another got a false mark |
| [typist-waits-behind-idle-lookups](typist-waits-behind-idle-lookups.md) | after a lost site, a keystroke could wait for thousands of idle documents' reads |
| [undeclared-moves-lose-marks](undeclared-moves-lose-marks.md) | reverts, copies and pastes over HTTP lost their marks |
| [undo-alignment-blocks-copy](undo-alignment-blocks-copy.md) | one entry blocked a copy for seconds after a large own paste |
| [undo-changes-another-word](undo-changes-another-word.md) | an undo fused two words, or gave a third number, unmarked |
| [undo-ends-conflict](undo-ends-conflict.md) | an undo ended a conflict, and left text that nobody wrote |
| [undo-joins-added-line](undo-joins-added-line.md) | after an undo, another user's sentence joined the next heading |
| [undo-joins-words](undo-joins-words.md) | an undo joined another user's characters to a word of the contract, unmarked |
| [undo-leaves-false-mark](undo-leaves-false-mark.md) | a mark stayed after a redo, or after both users had undone one deletion |
| [undo-leaves-format-gap](undo-leaves-format-gap.md) | an undo or redo left a gap in a strikethrough, unmarked |
| [undo-marks-equal-insert](undo-marks-equal-insert.md) | an undo marks new text that equals what another user deleted of its step |
| [undo-marks-equal-neighbor](undo-marks-equal-neighbor.md) | an undo's mark includes an equal word beside text that was restored in parts |
| [undo-marks-equal-phrase](undo-marks-equal-phrase.md) | an undo marked the first equal phrase instead of the moved one |
| [undo-marks-undone-format](undo-marks-undone-format.md) | a strikethrough that was undone caused a false mark |
| [undo-misses-copied-text](undo-misses-copied-text.md) | an undo did nothing, unmarked, after a copy of its text had replaced the original |
| [undo-misses-moved-text](undo-misses-moved-text.md) | an undo silently did nothing although its text was on the screen |
| [undo-misses-revised-text](undo-misses-revised-text.md) | an undo did nothing, unmarked, after another user had moved and revised its text |
| [undo-misses-undone-revision](undo-misses-undone-revision.md) | an undo did nothing, unmarked, after another user had undone a pasted revision |
| [undo-restores-orphan](undo-restores-orphan.md) | an undo put a word of a deleted clause before the next clause, unmarked |
| [undo-reverts-equal-change](undo-reverts-equal-change.md) | an undo reverted another user's equal line join or format, unmarked |
| [undo-reverts-format](undo-reverts-format.md) | an undo reverted another user's bold, italic, underline, link or heading, unmarked |
| [undo-reverts-saved-deletion](undo-reverts-saved-deletion.md) | the undo of a revision or a move brought back a deleted word, or repeated the clause, unmarked |
| [undo-reverts-shared-deletion](undo-reverts-shared-deletion.md) | the undo of a short deletion reverts another user's concurrent deletion, unmarked |
| [unknown-outcome-reported-as-omission](unknown-outcome-reported-as-omission.md) | an import would have reported comments with an unknown outcome as omitted |
| [unproven-format-marks-by-length](unproven-format-marks-by-length.md) | one format on an unproven base marked every user's insert of one length |
| [unproven-paste-unmarked](unproven-paste-unmarked.md) | a deleted conflict that a user without proven access pasted back had no mark |
| [unrecognized-move](unrecognized-move.md) | a short or heavily revised move brought back a deleted word unmarked |
| [upload-forwarded-repeatedly](upload-forwarded-repeatedly.md) | one large paste delayed other documents for 21 s |
| [upload-waits-at-frozen-gateway](upload-waits-at-frozen-gateway.md) | behind a load balancer, a large write waited for minutes |
| [upload-waits-behind-entries](upload-waits-behind-entries.md) | in a busy room, an edit with 30,000 replacements stayed unsaved |
| [valid-tls-pair-refused](valid-tls-pair-refused.md) | a gateway did not start with a matching P-521 or Ed25519 pair |
| [verify-loses-its-report](verify-loses-its-report.md) | `admin verify` printed none of its findings once a sequencer had stopped |
| [verify-races-expiry](verify-races-expiry.md) | `admin verify` reported damage in an archive whose objects expired meanwhile |
| [versioned-bucket-keeps-erased-text](versioned-bucket-keeps-erased-text.md) | erased text stayed in a bucket with versioning |
| [viewer-link-hides-stored-text](viewer-link-hides-stored-text.md) | with a viewer's link, the editor did not mention the user's unsaved text |
| [viewer-reads-text-between-tokens](viewer-reads-text-between-tokens.md) | a returning user received text that was deleted while it had no token |
| [viewer-status-of-saved-edits](viewer-status-of-saved-edits.md) | a viewer was told without end that saved edits were not saved |
| [warmup-during-outage](warmup-during-outage.md) | a sequencer warmed up while unserved shards waited for it |
| [word-and-triple-share-hash](word-and-triple-share-hash.md) | a merged word of three letters was unmarked |
| [word-correction-marked](word-correction-marked.md) | two typists at one index get a false mark if one deletes or replaces several keys at once |
| [word-joined-by-two-deletions](word-joined-by-two-deletions.md) | a word that nobody wrote had no mark |
| [wording-change-misses-return](wording-change-misses-return.md) | text came back unmarked while its chosen copy was deleted |
| [wording-of-equal-conflict](wording-of-equal-conflict.md) | a new owner offered a conflict the wordings of another one |
| [wording-of-repair](wording-of-repair.md) | the current text was offered as the wording of a user who never had it |
| [wording-omits-split-line](wording-omits-split-line.md) | a wording lacked the second half of a clause that its author had split |
| [wording-outlives-its-passage](wording-outlives-its-passage.md) | the SDK offered a wording of a passage that had changed |
| [wording-returns-from-checkpoint](wording-returns-from-checkpoint.md) | a new owner offered wordings that its predecessor had withdrawn |
| [words-land-in-new-last-line](words-land-in-new-last-line.md) | words appended to the last line landed in another user's new paragraph |
| [writes-ignore-if-none-match](writes-ignore-if-none-match.md) | every write ignored `If-None-Match` |
| [wrong-clock-misses-revoked-token](wrong-clock-misses-revoked-token.md) | one wrong clock made a confirmed revocation miss earlier tokens |
| [zone-without-gateway](zone-without-gateway.md) | a local cluster with sites, two cells and three gateways had none in zone 3 |
