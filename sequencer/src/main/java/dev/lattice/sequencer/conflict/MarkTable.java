package dev.lattice.sequencer.conflict;

import dev.lattice.protocol.Conflict;
import dev.lattice.sequencer.store.ConflictReader;
import dev.lattice.sequencer.store.DocumentReader;
import dev.lattice.sequencer.store.DocumentVersion;
import dev.lattice.sequencer.store.StoredMark;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

    /** A mark is stored again after this many entries, which bounds what a load replays. */
    private static final int CHECKPOINT_ENTRY_COUNT = 10_000;

    /**
     * What one update changed.
     *
     * @param storedMarks to be stored
     * @param deletedIds to be removed from the store
     * @param opened new, changed or open again
     * @param closed ended or dismissed
     */
    record Update(List<StoredMark> storedMarks, List<Long> deletedIds, List<Conflict> opened, List<Conflict> closed) {}

    /** Those that have ended are in the order in which they did. */
    private final Map<Long, Mark> marks = new LinkedHashMap<>();

    /** Spares a busy document a snapshot read in every round. The reference is soft, because no budget covers it. */
    private SoftReference<DocumentVersion> lastReadVersion = new SoftReference<>(null);

    private long seq;
    private boolean isLoaded;

    /** Release 0.2.0 had no quota. The marks beyond twice today's are loaded once others are removed. */
    private boolean isPartial;

    /** Returns {@code stored} in version {@code seq}. Blocks. */
    public static StoredMark advanceMark(DocumentReader reader, StoredMark stored, long seq) {
        var mark = new Mark(stored);
        Mark.advanceMarks(reader, List.of(mark), seq);
        return mark.toStoredMark();
    }

    public long getSeq() {
        return seq;
    }

    public long countOpenMarks() {
        return streamOpenMarks().count();
    }

    /** Returns the open conflicts in document order. An empty {@code user} stands for the history permission. */
    public List<Conflict> listConflicts(String user) {
        return streamOpenMarks()
                .sorted(Comparator.comparingInt(mark -> mark.start))
                .map(mark -> {
                    Conflict conflict = mark.toConflict();
                    boolean isAuthor = !mark.isRestricted && conflict.users().contains(user);
                    return user.isEmpty() || isAuthor ? conflict : conflict.withoutWordings();
                })
                .toList();
    }

    boolean isEmpty() {
        return isLoaded && marks.isEmpty();
    }

    /** Advances to version {@code newSeq}, which none of {@code additions} may follow. Blocks. */
    Update updateMarks(DocumentReader reader, long newSeq, List<StoredMark> additions, List<Long> dismissedIds) {
        ConflictReader stored = reader.getConflicts();
        var update = new Update(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        seq = newSeq;
        if (!isLoaded) {
            loadMarks(stored, update);
        }
        List<Mark> added = additions.stream().map(Mark::new).toList();
        Mark.advanceMarks(
                reader, Stream.concat(marks.values().stream(), added.stream()).toList(), seq);
        for (Mark mark : added) {
            if (marks.containsKey(mark.id) || stored.isRemoved(mark.id)) {
                continue;
            }
            if (mark.isOpen) {
                fillMark(reader, mark);
                addMark(mark, update);
            } else if (mark.awaitsPaste()) {
                mark.isChanged = true;
                marks.put(mark.id, mark);
            }
        }
        dismissedIds.stream().map(marks::get).filter(Objects::nonNull).forEach(mark -> deleteMark(mark, update));
        evictEndedMarks(update);
        if (isPartial && !update.deletedIds().isEmpty()) {
            loadMarks(stored, update);
            Mark.advanceMarks(reader, marks.values(), seq);
        }
        marks.values().forEach(mark -> fillMark(reader, mark));
        collectChanges(update);
        return update;
    }

    private void loadMarks(ConflictReader stored, Update update) {
        isPartial = false;
        long[] wordingBytes = {countWordingBytes()};
        stored.visitMarks(next -> {
            long id = next.conflict().id();
            if (!marks.containsKey(id) && !update.deletedIds().contains(id)) {
                isPartial = marks.size() >= 2 * MAX_OPEN_COUNT || wordingBytes[0] >= 2 * MAX_WORDING_BYTES;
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
        List<Mark> overlapping = streamOpenMarks().filter(mark::overlaps).toList();
        if (overlapping.stream().anyMatch(other -> other.hasWordings() && mark.repeats(other))) {
            return;
        }
        if (overlapping.stream().anyMatch(Mark::hasWordings)) {
            // Their version of this passage was itself a merge that nobody wrote.
            mark.keepReporterWording();
        }
        if (streamOpenMarks().filter(Mark::hasWordings).count() >= MAX_WORDED_COUNT
                || streamOpenMarks().mapToLong(Mark::getWordingBytes).sum() + mark.getWordingBytes()
                        > MAX_WORDING_BYTES) {
            mark.removeWordings();
        }
        if (overlapping.stream().anyMatch(other -> other.subsumes(mark))) {
            return;
        }
        overlapping.stream().filter(mark::subsumes).forEach(other -> deleteMark(other, update));
        boolean isFull = countOpenMarks() >= MAX_OPEN_COUNT;
        Optional<Mark> host = streamOpenMarks()
                .filter(other -> !other.hasWordings() && (isFull || (!mark.hasWordings() && mark.overlaps(other))))
                .min(Comparator.comparingInt(other -> Math.max(other.start - mark.end, mark.start - other.end)));
        if (host.isPresent()) {
            host.get().absorbMark(mark);
        } else {
            mark.isChanged = true;
            marks.put(mark.id, mark);
        }
    }

    private void evictEndedMarks(Update update) {
        // Moves those that have just ended to the end of the order.
        List.copyOf(marks.values()).stream()
                .filter(mark -> mark.isChanged && !mark.isOpen)
                .forEach(mark -> marks.put(mark.id, marks.remove(mark.id)));
        List<Mark> ended = marks.values().stream().filter(mark -> !mark.isOpen).toList();
        for (int index = 0; index < ended.size(); index++) {
            if (isPartial || ended.size() - index > MAX_ENDED_COUNT || countWordingBytes() > MAX_WORDING_BYTES) {
                deleteMark(ended.get(index), update);
            }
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
            if (mark.isChanged || seq - mark.storedSeq >= CHECKPOINT_ENTRY_COUNT) {
                update.storedMarks().add(mark.toStoredMark());
                mark.storedSeq = seq;
                mark.isChanged = false;
            }
        }
    }

    private Stream<Mark> streamOpenMarks() {
        return marks.values().stream().filter(mark -> mark.isOpen);
    }

    private long countWordingBytes() {
        return marks.values().stream().mapToLong(Mark::getWordingBytes).sum();
    }

    private void fillMark(DocumentReader reader, Mark mark) {
        if (!mark.needsText() || !mark.isOpen) {
            return;
        }
        DocumentVersion version = lastReadVersion.get();
        if (version == null || version.seq() != seq) {
            version = new DocumentVersion(
                    seq, version == null ? reader.readContent(seq) : reader.readLaterContent(seq, version));
            lastReadVersion = new SoftReference<>(version);
        }
        mark.readText(new DocumentText(version.content()));
    }
}
