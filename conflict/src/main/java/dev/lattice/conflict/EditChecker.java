package dev.lattice.conflict;

import static dev.lattice.conflict.Dispute.LOST_CHANGE;

import dev.lattice.conflict.ActionReader.DeclaredAction;
import dev.lattice.conflict.Identities.Repetition;
import dev.lattice.conflict.Repairs.Duplicate;
import dev.lattice.conflict.Touches.Collisions;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Range;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.Declaration.Source;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.RestoreClientId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies entries to a {@link Window} and its {@link Disputes}, by the rule of docs/lawyers/conflicts.md. */
final class EditChecker {
    /** What an entry contributes, apart from its versions and touches. */
    enum Mode {
        CHECK,
        /** Its disputes are known, but its duplicates are still to be deleted. */
        FIND_DUPLICATES,
        REPLAY
    }

    final Window window;
    final Disputes disputes;
    final Repairs repairs;
    final UndeclaredMoves moves;
    final ChosenText chosenText;
    final PartialEdits partialEdits;
    final MissingScreens missingScreens;

    /** For each entry with a source that is older than the window, the oldest such version. */
    final NavigableMap<Long, Long> unresolvedSeqs = new TreeMap<>();

    /** Disputes of text that was deleted through this entry may have been dropped. */
    long forgottenSeq;

    private final ActionReader actions;

    private final Touches touches;
    private final SuggestionRules suggestions;
    private final FormatRules formats;
    private final CollisionRules rules;
    private final Dismissals dismissals;
    private final IdLinks links;
    private final DistantEdits distantEdits;
    private long entryBytes;

    /** Only a test that compares the results turns this off. */
    boolean skipsDistantEdits = true;

    EditChecker(Window window) {
        this.window = window;
        disputes = new Disputes(window);
        repairs = new Repairs(window);
        actions = new ActionReader(window);
        moves = new UndeclaredMoves(window, disputes);
        touches = new Touches(window);
        suggestions = new SuggestionRules(window);
        formats = new FormatRules(window);
        rules = new CollisionRules(window, disputes, suggestions, formats);
        dismissals = new Dismissals(window, disputes, suggestions);
        links = new IdLinks(window, disputes, touches);
        chosenText = new ChosenText(window, disputes, links);
        distantEdits = new DistantEdits(window, touches);
        partialEdits = new PartialEdits(window.baseSeq);
        missingScreens = new MissingScreens(window);
    }

    /** The result is a function of the applied entries and of the disputes. */
    long estimateHeapBytes() {
        return entryBytes
                + 200 * touches.getTouchCount()
                + 200L * (disputes.runs.getRunCount() + disputes.endedFaults.runs.getRunCount())
                + 100L * window.removals.getRunCount()
                + 100 * window.extraDeletedRunCount
                + 48 * touches.getTouchedRunCount();
    }

    /** Applies the next entry. */
    void applyEdit(LoggedEdit logged, Mode mode) {
        Declaration declaration = ActionReader.getDeclaration(logged);
        References references = declaration.references();

        Edit edit = window.startEdit(logged);
        edit.conflictId = references.dismissals().isEmpty()
                ? Edit.NO_CHOICE
                : references.dismissals().get(0).conflictId();
        references.dismissals().forEach(dismissal -> edit.marksSeq = Math.min(edit.marksSeq, dismissal.marksSeq()));
        entryBytes += logged.estimateWindowBytes();
        long readableSeq = ActionReader.limitReadableSeq(declaration.getCheckedReadableSeq(), edit);
        boolean isUndeclared = declaration.isOpaque() && references.sources().isEmpty();
        moves.recordDeletions(edit, declaration, readableSeq);
        List<Repetition> derivedCopies = new ArrayList<>(0);
        List<Source> sources = isUndeclared ? moves.deriveSources(edit, logged, derivedCopies) : references.sources();
        var identities = new Identities(window, edit, sources, isUndeclared ? 0 : readableSeq, forgottenSeq);
        if (identities.undoneChoices.size() == 1) {
            edit.undoneChoice = identities.undoneChoices.keySet().iterator().next();
        }
        if (isUndeclared && mode == Mode.CHECK) {
            moves.addEarlierCopies(edit, derivedCopies);
        }
        if (identities.unresolvedSeq != Long.MAX_VALUE) {
            unresolvedSeqs.put(edit.seq, identities.unresolvedSeq);
        }
        if (mode == Mode.CHECK) {
            suggestions.readFormatChanges(edit);
        }
        repairs.recordChanges(edit);
        formats.readMarkChanges(edit);
        window.finishEdit(edit);
        if (mode == Mode.CHECK && !formats.getRevocablyAccepted().isEmpty()) {
            disputes.addDispute(
                    formats.getRevocablyAccepted(), LOST_CHANGE, false, List.of(Party.fromUser(edit.client.user())));
        }
        long pendingScreenSeq = missingScreens.findRequiredSeq(logged, declaration.screenSeq());
        missingScreens.addEdit(edit, declaration.screenSeq());
        links.addEdit(edit, identities.unloggedSources);
        boolean isLocal = RecentRanges.isLocal(edit.delta, window.content::getText)
                && identities.repetitions.isEmpty()
                && logged.originals().isEmpty();
        boolean isPlain = isLocal
                && sources.isEmpty()
                && !edit.isRepair()
                && !ActionReader.isRestore(edit)
                && references.isEmpty()
                && !declaration.isUndo()
                && actions.hasDeclaredShape(edit, declaration);
        DeclaredAction action =
                readAction(logged, raiseSeenSeq(declaration, edit), isPlain, !derivedCopies.isEmpty(), mode);
        if (!sources.isEmpty()) {
            distantEdits.addReturn();
        }
        // The log lacks the part of a format that another client has set first.
        boolean isInExtent =
                isPlain || (action != null && action.hunks().stream().allMatch(hunk -> hunk.formatted.isEmpty()));
        distantEdits.addEntry(edit, isLocal && isInExtent && (action == null || action.hasScreen()));
        if (action == null) {
            return;
        }
        if (mode == Mode.CHECK && pendingScreenSeq < window.baseSeq) {
            // That screen is beyond the replay limit, so this one may be inexact.
            action = new DeclaredAction(action.action(), action.screen(), action.hunks(), action.hasScreen(), false);
        }
        if (edit.isRepair()) {
            addStandIn(action);
        }
        derivedCopies.forEach(disputes::inheritDisputes);
        List<Repetition> duplicates = selectDuplicates(identities.repetitions, action, mode);
        for (DeclaredAction original : actions.readOriginals(logged, edit)) {
            if (original.action().edit() == edit) {
                action = original;
            } else {
                checkAction(original, List.of(), mode == Mode.CHECK ? mode : Mode.REPLAY);
            }
        }
        dismissals.applyDismissals(action, references.dismissals(), mode == Mode.CHECK);
        if (!edit.dismissed.isEmpty() && suggestions.isRejection(action)) {
            // Its result is a wording only by chance, so neither its undo nor a collision disputes the remaining text.
            edit.dismissed = IdList.EMPTY;
        }
        if (mode == Mode.CHECK) {
            identities.undoneChoices.forEach(
                    (choice, returned) -> dismissals.revertDismissals(choice, returned.build()));
            if (declaration.isUndo()) {
                action.hunks().forEach(dismissals::revertInsertedChoice);
            }
            addDeclaredDisputes(action, references, identities);
        }
        int reach = checkAction(action, duplicates, mode);
        partialEdits.addEdit(logged, declaration, pendingScreenSeq);
        if (mode == Mode.CHECK) {
            disputes.endedFaults.restoreFaults(edit, sources, disputes);
            RestoreClientId.parseClientId(logged.clientId())
                    .ifPresent(restore -> disputes.endedFaults.restoreVersionFaults(edit, restore.seq(), disputes));
            new SourceJunctions(window, disputes).addDisputes(action.action(), sources);
            dismissals.removeFaultless(edit.changes, reach);
        }
    }

    /**
     * Reads the head entry, and the deferred ones that it can meet. Returns null if it can change no dispute, and is deferred too.
     *
     * @param isPlain whether it touches only the words at its logged changes
     * @param isCopy whether it inherits disputes
     */
    private @Nullable DeclaredAction readAction(
            LoggedEdit logged, Declaration declaration, boolean isPlain, boolean isCopy, Mode mode) {
        Edit edit = window.getEdit(logged.seq());
        long screenSeq = Math.min(declaration.screenSeq(), edit.seq - 1);
        long seenSeq = Math.min(declaration.seenSeq(), screenSeq);
        // A replay finds no collisions, and needs only the hunks, which follow from the screen.
        edit.isDistant = skipsDistantEdits
                && isPlain
                && !isCopy
                && distantEdits.isDistant(edit, screenSeq, mode == Mode.CHECK ? seenSeq : screenSeq);
        if (edit.isDistant) {
            Action action = actions.readDistantAction(edit, declaration);
            if (mode == Mode.CHECK && mayChangeDispute(action)) {
                return new DeclaredAction(action, window.getVersion(edit.seq - 1), edit.getHunks(), true, true);
            }
            dismissals.redoChoice(action);
            distantEdits.deferEdit(edit);
            return null;
        }
        if (isPlain && mode == Mode.CHECK) {
            distantEdits.addNearEdits(edit, screenSeq, seenSeq);
        } else if (!isPlain && (mode != Mode.REPLAY || !logged.originals().isEmpty())) {
            long oldestSeq =
                    logged.originals().stream().mapToLong(Original::baseSeq).reduce(seenSeq, Math::min);
            distantEdits.addEditsAfter(edit.isRepair() ? 0 : oldestSeq);
        }
        window.resetBudget();
        return actions.readAction(edit, declaration);
    }

    /** Returns whether the head entry, which collides with none, may end a fault, delete the original of a stale copy, or change linked text. */
    private boolean mayChangeDispute(Action action) {
        boolean isDisputed =
                (!disputes.staleCopies.isEmpty() && !action.removed().isEmpty()) || links.changesLinkedText(action);
        for (Change change : disputes.isEmpty() ? List.<Change>of() : action.changes()) {
            isDisputed = isDisputed
                    || disputes.runs.hasValue(
                            window.getHead()
                                    .slice(
                                            change.resultIndex() - Fragments.LONG_RADIUS,
                                            change.getResultEndIndex() + Fragments.LONG_RADIUS),
                            dispute -> true);
        }
        return isDisputed;
    }

    /** The author of a choice, and of its undo, has seen the entries that caused the conflict, however recent they are. */
    private static Declaration raiseSeenSeq(Declaration declaration, Edit edit) {
        References references = declaration.references();
        long seenSeq = 0;
        if (references.dismissals().size() == 1
                && !declaration.isUndo()
                && references.sources().isEmpty()
                && references.lostRemovals().isEmpty()) {
            seenSeq = references.dismissals().get(0).marksSeq();
        }
        Action choice = edit.undoneChoice == null ? null : edit.undoneChoice.action;
        // A declared undo has the seenSeq of its step already.
        if (choice != null && declaration.isOpaque() && edit.sourceSeq >= choice.screenSeq()) {
            seenSeq = choice.seenSeq();
        }
        return seenSeq <= declaration.seenSeq()
                ? declaration
                : new Declaration(
                        declaration.screenSeq(),
                        Math.min(seenSeq, declaration.screenSeq()),
                        declaration.outline(),
                        declaration.isOpaque(),
                        declaration.isOffline(),
                        declaration.isUndo(),
                        declaration.isContinuation(),
                        declaration.firstReadableSeq(),
                        declaration.hasReadNamedVersions(),
                        references);
    }

    /** Lets the text that {@code repair} keeps stand in for what it deletes, also in a replay, which finds no duplicates. */
    private void addStandIn(DeclaredAction repair) {
        IdList redundant = repair.action().removed();
        for (Hunk hunk : repair.hunks()) {
            if (hunk.formatted.getLength() == redundant.getLength()) {
                disputes.addStandIn(redundant, hunk.formatted);
            }
        }
    }

    /** Returns the repetitions that their author did not intend. A copy inherits the disputes of its original. */
    private List<Repetition> selectDuplicates(List<Repetition> repetitions, DeclaredAction action, Mode mode) {
        List<Repetition> duplicates = new ArrayList<>(0);
        // The comparison that made a restore may have kept a character in the role of an equal one.
        IdList kept =
                !repetitions.isEmpty() && ActionReader.isRestore(action.action().edit())
                        ? action.screen()
                                .slice(0, Integer.MAX_VALUE)
                                .subtract(action.action().removed())
                        : IdList.EMPTY;
        for (Repetition repetition : repetitions) {
            if (repetition.isCopy()) {
                disputes.addCopy(repetition, mode == Mode.CHECK);
            } else if (repetition.getOriginal().intersect(kept).isEmpty()) {
                duplicates.add(repetition);
            }
        }
        return duplicates;
    }

    /** Returns how far from its changes the action may have disputed text without a fault. */
    private int checkAction(DeclaredAction action, List<Repetition> duplicates, Mode mode) {
        Edit edit = action.action().edit();
        boolean isConcurrent = action.action().seenSeq() < edit.foreignSeq || edit.seq < window.getHeadSeq();
        boolean isChecked = mode == Mode.CHECK && (isConcurrent || !disputes.isEmpty() || !duplicates.isEmpty());
        boolean meetsPartialEdit = mode == Mode.CHECK
                && isConcurrent
                && partialEdits.hasEditAfter(action.action().seenSeq());
        int reach = 0;
        int nextIndex = 0;
        // The hunks that have already inserted what this action restores or chooses.
        Set<Hunk> equalHunks = new HashSet<>();
        for (Hunk hunk : action.hunks()) {
            int firstIndex = nextIndex;
            while (nextIndex < duplicates.size()
                    && hunk.inserted.contains(duplicates.get(nextIndex).copyStartId())) {
                nextIndex++;
            }
            List<Repetition> repetitions = duplicates.subList(firstIndex, nextIndex);
            IdList touched = hunk.listTouched();
            boolean mayRepeat = mode != Mode.REPLAY && (edit.conflictId != Edit.NO_CHOICE || !repetitions.isEmpty());
            boolean isOverBudget = window.isOverBudget();
            if ((isChecked || mayRepeat) && !isOverBudget) {
                Collisions found = touches.findCollisions(hunk, touched);
                Duplicate duplicate = mayRepeat && edit.seq == window.getHeadSeq()
                        ? repairs.findDuplicate(hunk, repetitions, found.collisions())
                        : null;
                reach = isChecked
                        ? Math.max(
                                reach, addDisputes(hunk, found, repetitions, duplicate, equalHunks, action.isKnown()))
                        : reach;
            }
            if (mode == Mode.CHECK && (!action.isKnown() || (isChecked && isOverBudget))) {
                rules.disputeHunk(hunk);
            }
            if (meetsPartialEdit && !isOverBudget) {
                rules.disputeUncheckedText(hunk);
            }
            if (!isOverBudget) {
                chosenText.addHunk(hunk, isChecked);
            }
            if (mode == Mode.CHECK && !isOverBudget) {
                disputes.checkCopies(hunk);
            }
            touches.addHunk(hunk, touched);
        }
        return reach;
    }

    private int addDisputes(
            Hunk hunk,
            Collisions found,
            List<Repetition> repetitions,
            @Nullable Duplicate duplicate,
            Set<Hunk> equalHunks,
            boolean isKnown) {
        if (!found.isComplete()) {
            rules.disputeHunk(hunk);
        }
        if (duplicate == null && repetitions.isEmpty() && isIsolated(hunk, found)) {
            return 0;
        }
        if (duplicate == null) {
            for (Repetition repetition : repetitions) {
                IdList copies = repetition.getOriginal().concat(repetition.getCopy());
                disputes.addDispute(copies, LOST_CHANGE, false, listParties(hunk, repetition.startId()));
            }
            return rules.addDisputes(hunk, found.withoutRivals(equalHunks, hunk), isKnown);
        }
        boolean isOwnCopy = duplicate.redundant().equals(hunk.inserted);
        IdList first = isOwnCopy ? duplicate.kept() : duplicate.redundant();
        List<Party> parties = listParties(hunk, first.getFirstId());
        // Both users want this text, so neither has lost a change to the other.
        disputes.removeFault(
                first, LOST_CHANGE, dispute -> dispute.parties().size() > 1 && includesAll(parties, dispute.parties()));
        if (!isOwnCopy) {
            disputes.removeFault(first, ~LOST_CHANGE, dispute -> true);
            for (Repetition repetition : repetitions) {
                disputes.addCopy(repetition, true);
                disputes.endedFaults.restoreCopyFaults(repetition, hunk.getEdit().sourceSeq, disputes);
            }
        }
        disputes.addDispute(duplicate.redundant(), LOST_CHANGE, false, parties);
        if (isOwnCopy) {
            disputes.addStandIn(duplicate.redundant(), duplicate.kept());
        }
        Hunk firstHunk = window.findInsertion(first.getFirstId());
        if (firstHunk != null) {
            equalHunks.add(firstHunk);
        }
        preserveFaults(duplicate, hunk, firstHunk, parties);
        return rules.addDisputes(hunk, found.withoutRivals(equalHunks, hunk), isKnown && !isOwnCopy);
    }

    /** A repair counts as written what either user has inserted. The faults that no second copy has caused must outlast it. */
    private void preserveFaults(Duplicate duplicate, Hunk hunk, @Nullable Hunk firstHunk, List<Party> parties) {
        IdList context = duplicate.kept().concat(hunk.ends).concat(firstHunk == null ? IdList.EMPTY : firstHunk.ends);
        long partialCopySeq =
                firstHunk == null || duplicate.redundant().equals(hunk.inserted) ? 0 : firstHunk.getEdit().seq;
        IdList unwritten = disputes.selectUnwritten(context, dispute -> {
            Edit cause = window.findEdit(dispute.firstSeq());
            return dispute.seq() == partialCopySeq || (cause != null && cause != hunk.getEdit() && cause.hasDuplicate);
        });
        disputes.addDispute(unwritten, LOST_CHANGE, false, parties);
    }

    /**
     * Returns whether {@code hunk} only inserts and is all of the head entry, and the characters around it are undisputed, seen by its author, and equal
     * on its screen and in the log. Its author has then written every fragment that it creates, and no rule applies.
     */
    private boolean isIsolated(Hunk hunk, Collisions found) {
        Edit edit = hunk.getEdit();
        Change change = hunk.screenChange;
        if (change == null
                || change.baseLength() > 0
                || !found.collisions().isEmpty()
                || !found.unseenDeletions().isEmpty()
                || hunk.hasLostNeighbor
                || hunk.action.isUndo()
                || edit.seq != window.getHeadSeq()
                || edit.isRepair()
                || edit.screenBefore == null
                || edit.action != hunk.action
                || edit.getHunks().size() != 1
                || edit.changes.size() != 1) {
            return false;
        }
        Change logged = edit.changes.get(0);
        boolean isShort = hunk.action.readableSeq() == 0 && hunk.wordParts.getLength() <= Fragments.SHORT_RADIUS / 2;
        int radius = isShort ? Fragments.SHORT_RADIUS : Fragments.LONG_RADIUS;
        if (logged.isFormat()
                || logged.baseLength() > 0
                || Math.min(logged.index(), radius) != Math.min(change.index(), radius)) {
            return false;
        }
        var reader = new Fragments(window, 0);
        IdList context = reader.sliceFragments(window.getHead(), logged.resultIndex())
                .concat(reader.sliceFragments(window.getHead(), logged.getResultEndIndex()));
        return !disputes.runs.hasValue(context.concat(hunk.listTouched()), dispute -> true)
                && window.selectSeen(context, edit, hunk.action.seenSeq()).getLength() == context.getLength()
                && edit.screenBefore
                        .slice(change.index() - radius, change.getEndIndex() + radius)
                        .equals(window.getVersion(edit.seq - 1)
                                .slice(logged.index() - radius, logged.getEndIndex() + radius));
    }

    private static boolean includesAll(List<Party> parties, List<Party> others) {
        return Party.mergeParties(parties, others).size() == parties.size();
    }

    /** Returns the party of {@code hunk}, and that of the hunk that last inserted {@code id}. */
    private List<Party> listParties(Hunk hunk, long id) {
        Hunk other = window.findInsertion(id);
        return Party.mergeParties(List.of(hunk.toParty()), other == null ? List.of() : List.of(other.toParty()));
    }

    /** Disputes what the client has marked, and returning text whose earlier disputes are unknown. */
    private void addDeclaredDisputes(DeclaredAction action, References references, Identities identities) {
        if (references.isEmpty()) {
            return;
        }
        Edit edit = action.action().edit();
        List<Party> parties = List.of(Party.fromUser(edit.client.user()));
        for (Range range : references.markedRanges()) {
            if (window.isOverBudget()) {
                break;
            }
            disputes.addDispute(
                    action.screen().slice(range.index(), range.index() + range.length()), LOST_CHANGE, false, parties);
        }
        if (!ActionReader.isRestore(edit)) {
            disputes.addDispute(identities.unchecked.build(), LOST_CHANGE, false, parties);
            if (identities.unresolvedSeq < forgottenSeq) {
                disputes.addDispute(identities.unresolved.build(), LOST_CHANGE, false, parties);
            }
        }
    }
}
