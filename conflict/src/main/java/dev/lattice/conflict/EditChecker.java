package dev.lattice.conflict;

import dev.lattice.conflict.Dispute.Kind;
import dev.lattice.conflict.Identities.Repetition;
import dev.lattice.conflict.Repairs.Duplicate;
import dev.lattice.conflict.Touches.Collisions;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Dismissal;
import dev.lattice.protocol.Declaration.Range;
import dev.lattice.protocol.Declaration.References;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies entries to a {@link Window} and its {@link Disputes}, by the rule of docs/conflicts.md. */
final class EditChecker {
    final Window window;
    final Disputes disputes;
    final Repairs repairs;

    /** For each entry with a source that is older than the window, the oldest such version. */
    final NavigableMap<Long, Long> unresolvedSeqs = new TreeMap<>();

    /** Disputes of text that was deleted through this entry may have been dropped. */
    long forgottenSeq;

    private final ActionReader actions;
    private final UndeclaredMoves moves;
    private final Touches touches;
    private final CollisionRules rules;
    private final WrittenText writtenText;
    private long textLength;

    EditChecker(Window window, long revision) {
        this.window = window;
        disputes = new Disputes(window, revision);
        repairs = new Repairs(window);
        actions = new ActionReader(window);
        moves = new UndeclaredMoves(window);
        touches = new Touches(window);
        rules = new CollisionRules(window, disputes);
        writtenText = new WrittenText(window, disputes);
    }

    long estimateHeapBytes() {
        long entryCount = window.getHeadSeq() - window.baseSeq;
        return 900 * entryCount + 100 * touches.getTouchCount() + 200L * disputes.runs.getRunCount() + 4 * textLength;
    }

    /**
     * Applies the next entry.
     *
     * @param isReplay whether the disputes that it causes and ends are already known
     * @param findsRepairs whether its duplicates are still to be deleted
     */
    void applyEdit(LoggedEdit logged, boolean isReplay, boolean findsRepairs) {
        Declaration declaration = ActionReader.getDeclaration(logged);
        References references = declaration.references();
        List<Change> changes = Change.listChanges(logged.delta());
        Edit edit = window.startEdit(logged, changes);
        textLength += edit.insertedText.length();
        long readableSeq = ActionReader.limitReadableSeq(declaration.firstReadableSeq(), edit);
        var identities = declaration.isOpaque() && references.sources().isEmpty()
                ? new Identities(window, edit, moves.deriveSources(edit, changes), 0, forgottenSeq)
                : new Identities(window, edit, references.sources(), readableSeq, forgottenSeq);
        if (identities.unresolvedSeq != Long.MAX_VALUE) {
            unresolvedSeqs.put(edit.seq, identities.unresolvedSeq);
        }
        window.finishEdit(edit);
        ActionReader.Result action = actions.readAction(edit, changes, declaration);
        if (!isReplay) {
            dismissDisputes(action, references.dismissals());
            addDeclaredDisputes(edit, action, references, identities);
        }
        List<Repetition> repetitions = selectDuplicates(identities.repetitions, action, isReplay);
        int nextIndex = 0;
        for (Hunk hunk : action.hunks()) {
            int firstIndex = nextIndex;
            while (nextIndex < repetitions.size()
                    && hunk.inserted.contains(repetitions.get(nextIndex).copyStartId())) {
                nextIndex++;
            }
            boolean isChoice = !references.dismissals().isEmpty();
            checkHunk(hunk, repetitions.subList(firstIndex, nextIndex), isChoice, isReplay, findsRepairs);
            if (!isReplay && !action.isKnown()) {
                rules.disputeHunk(hunk);
            }
        }
        for (Hunk hunk : actions.readOriginals(logged, edit)) {
            checkHunk(hunk, List.of(), false, isReplay, false);
        }
        if (!isReplay) {
            for (Hunk hunk : actions.pollUncheckedHunks()) {
                rules.disputeHunk(hunk);
            }
            writtenText.endDisputes(edit, changes);
        }
        actions.pollUncheckedHunks();
    }

    /** Returns the repetitions that their author did not intend. The others inherit the disputes of their originals. */
    private List<Repetition> selectDuplicates(
            List<Repetition> repetitions, ActionReader.Result action, boolean isReplay) {
        List<Repetition> duplicates = new ArrayList<>(0);
        IdList screen = null;
        for (Repetition repetition : repetitions) {
            boolean isIntended = repetition.isCopy();
            if (!isIntended && ActionReader.isRestore(action.action().edit())) {
                // The comparison that made the restore may have kept this character in the role of an equal one.
                screen = screen == null ? action.screen().slice(0, Integer.MAX_VALUE) : screen;
                isIntended = !repetition
                        .getOriginal()
                        .intersect(screen)
                        .subtract(action.action().removed())
                        .isEmpty();
            }
            if (!isIntended) {
                duplicates.add(repetition);
            } else if (repetition.isCopy()) {
                disputes.addCopy(repetition.startId(), repetition.endId(), repetition.copyStartId());
                if (!isReplay) {
                    disputes.disputeCopies(repetition.startId(), repetition.endId(), repetition.copyStartId());
                }
            }
        }
        return duplicates;
    }

    private void checkHunk(
            Hunk hunk, List<Repetition> repetitions, boolean isChoice, boolean isReplay, boolean findsRepairs) {
        IdList touched = hunk.listTouched();
        if (!isReplay || (findsRepairs && (isChoice || !repetitions.isEmpty()))) {
            Collisions found = touches.findCollisions(hunk, touched);
            Duplicate duplicate = !repetitions.isEmpty()
                    ? repairs.findRestored(hunk, repetitions)
                    : isChoice ? repairs.findChosen(hunk, found.collisions()) : null;
            if (duplicate != null && findsRepairs) {
                repairs.addDuplicate(duplicate);
            }
            if (!isReplay) {
                addDisputes(hunk, found, repetitions, duplicate);
            }
        }
        touches.addHunk(hunk, touched);
    }

    private void addDisputes(Hunk hunk, Collisions found, List<Repetition> repetitions, @Nullable Duplicate duplicate) {
        if (duplicate == null) {
            for (Repetition repetition : repetitions) {
                List<Party> parties = listParties(hunk, repetition.startId());
                disputes.addDispute(repetition.getOriginal().concat(repetition.getCopy()), Kind.LOSS, false, parties);
            }
            rules.addDisputes(hunk, found.collisions());
        } else {
            boolean isOwnCopy = duplicate.redundant().equals(hunk.inserted);
            IdList first = isOwnCopy ? duplicate.kept() : duplicate.redundant();
            List<Party> parties = listParties(hunk, first.getFirstId());
            // Both want this text, so their own dispute about it has ended.
            disputes.removeDisputes(
                    first,
                    dispute -> Party.mergeParties(parties, dispute.parties()).size() == parties.size()
                            && dispute.parties().size() > 1);
            if (!isOwnCopy) {
                repetitions.forEach(repetition ->
                        disputes.disputeCopies(repetition.startId(), repetition.endId(), repetition.copyStartId()));
            }
            disputes.addDispute(duplicate.redundant(), Kind.LOSS, false, parties);
            rules.addDisputes(
                    hunk,
                    found.collisions().stream()
                            .filter(collision -> Party.mergeParties(
                                                    parties,
                                                    List.of(collision.rival().toParty()))
                                            .size()
                                    > parties.size())
                            .toList());
        }
        if (!found.isComplete()) {
            rules.disputeHunk(hunk);
        }
    }

    /** Returns the party of {@code hunk}, and that of the hunk that last inserted {@code id}. */
    private List<Party> listParties(Hunk hunk, long id) {
        Removal removal = window.removals.get(id);
        Edit other = removal == null ? window.findEdit(Window.getOriginSeq(id)) : removal.returnEdit();
        List<Party> parties = List.of(hunk.toParty());
        for (Hunk otherHunk : other == null ? List.<Hunk>of() : other.hunks) {
            window.work.addUnits(1);
            if (otherHunk.inserted.contains(id)) {
                return Party.mergeParties(parties, List.of(otherHunk.toParty()));
            }
        }
        return parties;
    }

    private void dismissDisputes(ActionReader.Result action, List<Dismissal> dismissals) {
        if (disputes.isEmpty()) {
            return;
        }
        long seenSeq = action.action().seenSeq();
        for (Hunk hunk : action.hunks()) {
            disputes.removeDisputes(window.selectPresent(hunk.separators), dispute -> dispute.seq() <= seenSeq);
        }
        List<Passage> passages = null;
        for (Dismissal dismissal : dismissals) {
            IdList ids = IdList.EMPTY;
            Range range = dismissal.range();
            if (range.length() > 0 && action.isKnown()) {
                ids = Passages.widenToSeparators(
                        window, disputes, action.screen(), range.index(), range.index() + range.length());
            } else if (range.length() == 0 && dismissal.conflictId() != 0) {
                IdRope version = window.getVersion(window.getHeadSeq() - 1);
                passages =
                        passages == null ? new Passages(window, disputes, version, Map.of()).listPassages() : passages;
                for (Passage passage : passages) {
                    ids = passage.id() == dismissal.conflictId()
                            ? version.slice(passage.outerStart(), passage.outerEnd())
                            : ids;
                }
            }
            long marksSeq = Math.min(dismissal.marksSeq(), window.getHeadSeq() - 1);
            disputes.removeDisputes(ids.subtract(action.action().removed()), dispute -> dispute.seq() <= marksSeq);
        }
    }

    /** Disputes what the client has marked, and returning text whose earlier disputes are unknown. */
    private void addDeclaredDisputes(
            Edit edit, ActionReader.Result action, References references, Identities identities) {
        if (references.isEmpty()) {
            return;
        }
        List<Party> parties = List.of(Party.fromUser(edit.client.user()));
        for (Range range : references.markedRanges()) {
            disputes.addDispute(
                    action.screen().slice(range.index(), range.index() + range.length()), Kind.LOSS, false, parties);
        }
        if (!ActionReader.isRestore(edit)) {
            disputes.addDispute(identities.forgotten.build(), Kind.LOSS, false, parties);
            if (identities.unresolvedSeq < forgottenSeq) {
                disputes.addDispute(identities.unresolved.build(), Kind.LOSS, false, parties);
            }
        }
    }
}
