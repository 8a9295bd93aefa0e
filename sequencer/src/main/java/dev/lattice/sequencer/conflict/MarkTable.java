package dev.lattice.sequencer.conflict;

import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.ConflictReader;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** The marks of one document in one version, within their quotas. One thread at a time may use it. */
public final class MarkTable {
    /** A further conflict joins the nearest mark that has no wordings. */
    static final int MAX_OPEN_COUNT = 400;

    /** Past either limit, a conflict gets no wordings. */
    private static final int MAX_WORDED_COUNT = 200;

    private static final int MAX_WORDING_BYTES = 1 << 20;

    /** This many resolutions can be undone. */
    private static final int MAX_ENDED_COUNT = 50;

    /** This many conflicts can be cut and pasted, which is all of a document's. */
    private static final int MAX_CUT_COUNT = MAX_OPEN_COUNT;

    /** A client reports a mark within this many entries of its own edit. */
    private static final int MAX_REPORT_DELAY_ENTRIES = 10_000;

    /** A user's entries that have and delete fewer bytes in all cost the marks about as much as its keystrokes in one round. */
    private static final int MIN_COSTLY_BYTES = 256;

    /** A mark is stored again after this many entries, which bounds what a load replays. */
    private static final int CHECKPOINT_ENTRY_COUNT = 10_000;

    /** So it is after this much work on large entries, which is that of scanning 8 million characters. */
    private static final int CHECKPOINT_COST = 1_000_000;

    /**
     * What one update changed.
     *
     * @param storedMarks to be stored
     * @param deletedIds to be removed from the store
     * @param opened new, changed or open again
     * @param closed ended or dismissed
     */
    record Update(List<StoredMark> storedMarks, Set<Long> deletedIds, List<Conflict> opened, List<Conflict> closed) {}

    private final Map<Long, Mark> marks = new LinkedHashMap<>();

    /** Spares a busy document a snapshot read in every round. */
    private final VersionCursor versions = new VersionCursor();

    private long seq;
    private boolean isLoaded;

    /** Release 0.2.0 had no quota. The marks far beyond today's are loaded once others are removed. */
    private boolean isPartial;

    /** Returns {@code stored} in version {@code seq}. Blocks. */
    public static StoredMark advanceMark(DocumentReader reader, StoredMark stored, long seq) {
        var mark = new Mark(stored);
        MarkReplay.advanceMarks(reader, new VersionCursor(), List.of(mark), seq);
        return mark.toStoredMark();
    }

    /**
     * Returns a client's {@code report} in version {@code seq}. Unless an earlier edit proves that {@code reporter} had access,
     * it follows only the positions, and is dropped with its passage: following the text would confirm guesses at it. Blocks.
     */
    public static Optional<StoredMark> advanceReport(
            DocumentReader reader, Conflict report, String reporter, long seq) {
        boolean[] hadAccess = {false};
        reader.visitEntries(Math.max(1, report.seq() - MAX_REPORT_DELAY_ENTRIES), report.seq(), (entrySeq, entry) -> {
            hadAccess[0] = entry.user().equals(reporter);
            return !hadAccess[0];
        });
        var mark = new Mark(StoredMark.withoutText(report));
        mark.readsContent = hadAccess[0];
        List<Mark> pastes = MarkReplay.advanceMarks(reader, new VersionCursor(), List.of(mark), seq);
        if (hadAccess[0]) {
            // A report has one ID, and so one range.
            pastes.stream().filter(paste -> mark.isOpen && paste.isOpen).forEach(mark::absorbMark);
            return Optional.of(mark.toStoredMark());
        }
        return mark.isOpen ? Optional.of(StoredMark.withoutText(mark.toConflict())) : Optional.empty();
    }

    public long getSeq() {
        return seq;
    }

    public long countOpenMarks() {
        return streamOpenMarks().count();
    }

    /** Returns whether {@code entries}, which follow this version, are certain to reopen no mark. Reads no content. */
    public boolean isUnaffectedBy(List<Entry> entries) {
        List<List<TextChange>> edits = entries.stream()
                .map(entry -> TextChange.listChanges(DeltaCodec.decode(entry.delta())))
                .toList();
        return marks.values().stream()
                .noneMatch(mark -> mayReopen(mark, edits)
                        || entries.stream().map(Entry::user).anyMatch(mark::awaitsKeystroke));
    }

    /** A keystroke reopens a mark only at its range. A paste can do so anywhere. */
    private static boolean mayReopen(Mark mark, List<List<TextChange>> edits) {
        int offset = 0;
        for (List<TextChange> changes : edits) {
            for (TextChange change : changes) {
                boolean isBefore = change.end() < mark.start + offset;
                boolean isAfter = change.start() > mark.end + offset;
                if (changes.size() > 1 || change.text().length() > 1 || !(isBefore || isAfter)) {
                    return true;
                }
                offset += isBefore ? change.getLengthChange() : 0;
            }
        }
        return false;
    }

    /** Returns the open conflicts in document order. An empty {@code user} stands for the history permission. */
    public List<Conflict> listConflicts(String user) {
        return streamOpenMarks()
                .sorted(Comparator.comparingInt(mark -> mark.start))
                .map(mark -> {
                    Conflict conflict = mark.toConflict();
                    return user.isEmpty() || mark.isReader(user) ? conflict : conflict.withoutWordings();
                })
                .toList();
    }

    boolean isEmpty() {
        return isLoaded && marks.isEmpty();
    }

    /** Returns the user whose entries cost an update to {@code newSeq} the most, unless that is little. Blocks. */
    Optional<String> findCostlyUser(DocumentReader reader, long newSeq, List<StoredMark> additions) {
        if (!isLoaded) {
            loadMarks(reader.getConflicts(), Set.of());
        }
        long firstSeq = Stream.concat(
                        marks.values().stream().map(mark -> mark.seq),
                        additions.stream().map(mark -> mark.conflict().seq()))
                .reduce(newSeq, Math::min);
        Map<String, Long> byteCounts = new LinkedHashMap<>();
        reader.visitEntries(firstSeq, newSeq, (entrySeq, entry) -> {
            long byteCount = entry.delta().length;
            if (byteCount < MIN_COSTLY_BYTES) {
                byteCount -= Math.min(0, DeltaCodec.decode(entry.delta()).getLengthChange());
            }
            byteCounts.merge(entry.user(), byteCount, Long::sum);
            return true;
        });
        return byteCounts.entrySet().stream()
                .filter(total -> total.getValue() >= MIN_COSTLY_BYTES)
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }

    /** Advances to version {@code newSeq}, which none of {@code additions} may follow. Blocks. */
    Update updateMarks(DocumentReader reader, long newSeq, List<StoredMark> additions, List<Long> dismissedIds) {
        return updateMarks(reader, newSeq, additions, dismissedIds, List.of(), true);
    }

    /**
     * Also ends the marks of {@code revertedIds}, which can open again.
     *
     * @param storesMarks false if the caller logs only {@link Update#deletedIds}, so that no mark may change its ID
     */
    Update updateMarks(
            DocumentReader reader,
            long newSeq,
            List<StoredMark> additions,
            List<Long> dismissedIds,
            List<Long> revertedIds,
            boolean storesMarks) {
        ConflictReader stored = reader.getConflicts();
        var update = new Update(new ArrayList<>(), new LinkedHashSet<>(), new ArrayList<>(), new ArrayList<>());
        seq = newSeq;
        if (!isLoaded) {
            loadMarks(stored, update.deletedIds());
        }
        LongPredicate isUnknown =
                id -> !marks.containsKey(id) && !update.deletedIds().contains(id) && !stored.isRemoved(id);
        List<Mark> added = limitAdditions(reader, additions, dismissedIds, update).stream()
                .map(Mark::new)
                .toList();
        List<Mark> pastes = MarkReplay.advanceMarks(
                reader,
                versions,
                Stream.concat(marks.values().stream(), added.stream()).toList(),
                seq);
        for (Mark mark : Stream.concat(added.stream(), pastes.stream()).toList()) {
            Mark known = marks.get(mark.id);
            if (known != null) {
                // The SDK of release 0.2.0 repeats its report with the whole range once its edit is saved.
                if (known.isOpen && mark.isOpen && !known.hasWordings() && known.overlaps(mark)) {
                    known.absorbMark(mark);
                }
            } else if (isUnknown.test(mark.id) && !dismissedIds.contains(mark.id)) {
                addMark(mark, update);
                if (!marks.containsKey(mark.id)) {
                    // It has joined another mark, whose dismissal a repeated request must not revert.
                    update.deletedIds().add(mark.id);
                }
            }
        }
        if (storesMarks) {
            renewIds(isUnknown, update);
        }
        List<Long> removedIds = new ArrayList<>(dismissedIds);
        for (long id : revertedIds) {
            Mark mark = marks.get(id);
            // A changed passage that has its first text again may have reopened since the request was sent.
            if (mark == null || !(mark.tryEndAsReverted() || mark.mayHaveChanged())) {
                removedIds.add(id);
            }
        }
        for (long id : removedIds) {
            Mark mark = marks.get(id);
            if (mark != null) {
                deleteMark(mark, update);
                Mark parts = mark.createUnpastedPartsMark();
                if (parts != null) {
                    addMark(parts, update);
                }
            } else if (isUnknown.test(id)) {
                // The request that stores it may have been overtaken.
                update.deletedIds().add(id);
            }
        }
        joinNestedMarks(update);
        if (storesMarks) {
            renewIds(isUnknown, update);
        }
        evictEndedMarks(update);
        if (isPartial && !update.deletedIds().isEmpty()) {
            loadMarks(stored, update.deletedIds());
        }
        // Also reads the texts of the marks that have grown.
        MarkReplay.advanceMarks(reader, versions, marks.values(), seq);
        collectChanges(update);
        return update;
    }

    /**
     * Applies the quotas to a backlog of {@code additions} in their own versions, as timely rounds would have. Otherwise a round
     * costs their number times the entries since, and its duration increases both for the next round.
     */
    private List<StoredMark> limitAdditions(
            DocumentReader reader, List<StoredMark> additions, List<Long> dismissedIds, Update update) {
        if (additions.size() <= MAX_OPEN_COUNT + MAX_CUT_COUNT + MAX_ENDED_COUNT) {
            return additions;
        }
        List<StoredMark> limited = new ArrayList<>();
        List<StoredMark> backlog = new ArrayList<>();
        for (StoredMark mark : additions) {
            long id = mark.conflict().id();
            (marks.containsKey(id) || dismissedIds.contains(id) ? limited : backlog).add(mark);
        }
        backlog.sort(Comparator.comparingLong(mark -> mark.conflict().seq()));
        var table = new MarkTable();
        table.isLoaded = true;
        for (int index = 0; index < backlog.size(); index += MAX_OPEN_COUNT) {
            List<StoredMark> batch = backlog.subList(index, Math.min(backlog.size(), index + MAX_OPEN_COUNT));
            long batchSeq = batch.get(batch.size() - 1).conflict().seq();
            update.deletedIds()
                    .addAll(table.updateMarks(reader, batchSeq, batch, List.of())
                            .deletedIds());
        }
        table.marks.values().forEach(mark -> limited.add(mark.toStoredMark()));
        return limited;
    }

    private void loadMarks(ConflictReader stored, Set<Long> deletedIds) {
        isPartial = false;
        long[] wordingBytes = {countWordingBytes()};
        stored.visitMarks(next -> {
            long id = next.conflict().id();
            if (!marks.containsKey(id) && !deletedIds.contains(id)) {
                isPartial = marks.size() >= 3 * MAX_OPEN_COUNT || wordingBytes[0] >= 2 * MAX_WORDING_BYTES;
                if (!isPartial) {
                    var mark = new Mark(next);
                    mark.isChanged = isLoaded;
                    marks.put(id, mark);
                    wordingBytes[0] += mark.getWordingBytes();
                }
            }
            return !isPartial;
        });
        isLoaded = true;
    }

    private void addMark(Mark mark, Update update) {
        if (mark.isOpen) {
            addOpenMark(mark, update);
        } else if (marks.values().stream()
                .noneMatch(other ->
                        !other.isOpen && mark.repeats(other) && (other.hasWordings() || !mark.hasWordings()))) {
            // An edit has ended it before this round, and an undo may still open it.
            mark.isChanged = true;
            marks.put(mark.id, mark);
        }
    }

    private void addOpenMark(Mark mark, Update update) {
        if (SharedDeletion.isSharedDeletion(mark)) {
            mark.isChanged = true;
            marks.put(mark.id, mark);
            return;
        }
        List<Mark> overlapping = streamJoinableMarks().filter(mark::overlaps).toList();
        for (Mark other : overlapping) {
            if (other.hasWordings() && mark.repeats(other)) {
                other.recordJoin(mark);
                return;
            }
        }
        if (overlapping.stream().anyMatch(other -> other.hasWordings() || other.lacksReporterOf(mark))) {
            // Their version of this passage was itself a merge that nobody wrote.
            mark.keepReporterWording();
        }
        if (streamOpenMarks().filter(Mark::hasWordings).count() >= MAX_WORDED_COUNT
                || streamOpenMarks().mapToLong(Mark::getWordingBytes).sum() + mark.getWordingBytes()
                        > MAX_WORDING_BYTES) {
            mark.removeWordings();
        }
        for (Mark other : overlapping) {
            if (other.subsumes(mark)) {
                other.recordJoin(mark);
                other.inheritHistory(mark);
                if (mark.tryEndAsReverted()) {
                    addMark(mark, update);
                }
                return;
            }
        }
        overlapping.stream().filter(mark::subsumes).forEach(other -> {
            mark.inheritHistory(other);
            retireMark(other, update);
        });
        overlapping.forEach(other -> other.resumeWordings(mark));
        boolean isFull = countOpenMarks() >= MAX_OPEN_COUNT;
        Optional<Mark> host = streamJoinableMarks()
                .filter(other -> !other.hasWordings() && (isFull || (!mark.hasWordings() && mark.overlaps(other))))
                .min(Comparator.comparingInt(other -> Math.max(other.start - mark.end, mark.start - other.end)));
        if (host.isPresent()) {
            host.get().recordJoin(mark);
            host.get().absorbMark(mark);
        } else {
            mark.isChanged = true;
            marks.put(mark.id, mark);
        }
    }

    /** An ambiguous paste opens marks without wordings inside each other. */
    private void joinNestedMarks(Update update) {
        for (Mark mark :
                streamOpenMarks().filter(SharedDeletion::isSharedDeletion).toList()) {
            if (streamOpenMarks().anyMatch(other -> other != mark && other.contains(mark))) {
                deleteMark(mark, update);
            }
        }
        List<Mark> sorted = streamJoinableMarks()
                .filter(mark -> !mark.hasWordings())
                .sorted(Comparator.<Mark>comparingInt(mark -> mark.start).thenComparingInt(mark -> -mark.end))
                .toList();
        Mark host = null;
        for (Mark mark : sorted) {
            if (host != null && host.contains(mark)) {
                host.recordJoin(mark);
                host.absorbMark(mark);
                retireMark(mark, update);
            } else {
                host = mark;
            }
        }
    }

    /** Replaces each mark that a later conflict has joined by a copy, on which a dismissal of the old ID has no effect. */
    private void renewIds(LongPredicate isUnknown, Update update) {
        for (Mark mark :
                marks.values().stream().filter(mark -> mark.unseenId != 0).toList()) {
            var random = new SplittableRandom(mark.unseenId);
            long id;
            do {
                id = OriginalChecker.createId(random);
            } while (!isUnknown.test(id));
            var copy = new Mark(mark.toStoredMark(), id);
            copy.needsText = mark.needsText;
            copy.isChanged = true;
            deleteMark(mark, update);
            marks.put(id, copy);
        }
    }

    private void evictEndedMarks(Update update) {
        // Those that await a paste come first, and in each group the newest.
        List<Mark> ended = marks.values().stream()
                .filter(mark -> !mark.isOpen)
                .sorted(Comparator.comparing(Mark::awaitsPaste)
                        .thenComparingLong(mark -> mark.endedSeq)
                        .thenComparingLong(mark -> mark.id)
                        .reversed())
                .toList();
        int cutCount = 0;
        int resolvedCount = 0;
        int undoCount = 0;
        long wordingBytes = streamOpenMarks().mapToLong(Mark::getWordingBytes).sum();
        for (Mark mark : ended) {
            boolean exceedsQuota = SharedDeletion.awaitsUndo(mark.cut)
                    ? ++undoCount > SharedDeletion.MAX_COUNT
                    : mark.awaitsPaste() ? ++cutCount > MAX_CUT_COUNT : ++resolvedCount > MAX_ENDED_COUNT;
            if (isPartial || exceedsQuota) {
                deleteMark(mark, update);
            } else if (mark.getWordingBytes() > 0 && wordingBytes + mark.getWordingBytes() > MAX_WORDING_BYTES) {
                mark.removeWordings();
                mark.isChanged = true;
            } else {
                wordingBytes += mark.getWordingBytes();
            }
        }
    }

    /** Closes {@code mark}, which another has replaced. If its passage has changed, a restore of its first text reopens it. */
    private void retireMark(Mark mark, Update update) {
        if (!mark.tryEndAsReverted()) {
            deleteMark(mark, update);
        }
    }

    private void deleteMark(Mark mark, Update update) {
        marks.remove(mark.id);
        update.deletedIds().add(mark.id);
        if (mark.isOpen || mark.isChanged) {
            update.closed().add(mark.toConflict());
        }
    }

    private void collectChanges(Update update) {
        for (Mark mark : marks.values()) {
            if (mark.isChanged) {
                (mark.isOpen ? update.opened() : update.closed()).add(mark.toConflict());
            }
            if (mark.isChanged
                    || mark.needsCheckpoint
                    || mark.replayCost >= CHECKPOINT_COST
                    || seq - mark.storedSeq >= CHECKPOINT_ENTRY_COUNT) {
                // A failover may keep only a prefix, so a mark precedes the one to which it has yielded.
                update.storedMarks()
                        .add(mark.needsCheckpoint ? 0 : update.storedMarks().size(), mark.toStoredMark());
                mark.needsCheckpoint = false;
                mark.replayCost = 0;
                mark.storedSeq = seq;
                mark.isChanged = false;
            }
        }
    }

    private Stream<Mark> streamOpenMarks() {
        return marks.values().stream().filter(mark -> mark.isOpen);
    }

    private Stream<Mark> streamJoinableMarks() {
        return streamOpenMarks().filter(mark -> !SharedDeletion.isSharedDeletion(mark));
    }

    private long countWordingBytes() {
        return marks.values().stream().mapToLong(Mark::getWordingBytes).sum();
    }
}
