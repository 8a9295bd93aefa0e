package dev.lattice.sequencer.comment;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.Source;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.comment.Hunks.Hunk;
import dev.lattice.store.DocumentReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Follows the declared sources of one entry through the log, to the entries that deleted their characters. */
final class ReturnedText {
    /** The limit of the conflict checks. */
    private static final long MAX_SOURCE_AGE_ENTRIES = 100_000;

    /** Bounds the time and the memory of one entry. The text that is not traced by then counts as new. */
    private static final long MAX_STEP_COUNT = 1_000_000;

    private static final int BYTES_PER_STEP = 32;

    /** Characters that the entry inserts from {@code insertOffset}, at {@code [start, end)} of the current version. */
    private record Piece(int insertOffset, int start, int end) {}

    private record Return(Deletion deletion, int insertOffset) {}

    private record EditId(String clientId, long clientSeq) {}

    private final WorkSlice slice;
    private final Entry entry;
    private final ArrayDeque<Source> laterSources;
    private final Map<EditId, List<Source>> sourcesByEdit = new HashMap<>();

    /** By their starts. Those of one entry do not overlap. */
    private final Map<Long, NavigableMap<Integer, Return>> returnsBySeq = new TreeMap<>();

    private List<Piece> pieces = new ArrayList<>();
    private long stepCount;

    /** Reads the entries through {@code lastDeletionSeq}, which is at most {@code seq}, the number of {@code entry}. */
    ReturnedText(
            DocumentReader reader, WorkSlice slice, long seq, Entry entry, List<Source> sources, long lastDeletionSeq) {
        this.slice = slice;
        this.entry = entry;
        laterSources = sources.stream()
                .filter(source -> !source.isCopy()
                        && source.address().length() > 0
                        && source.address().seq() >= Math.max(1, seq - MAX_SOURCE_AGE_ENTRIES)
                        && source.address().seq() < lastDeletionSeq)
                .sorted(Comparator.comparingLong(source -> source.address().seq()))
                .collect(Collectors.toCollection(ArrayDeque::new));
        while (!laterSources.isEmpty() && stepCount < MAX_STEP_COUNT) {
            reader.visitEntries(laterSources.element().address().seq(), lastDeletionSeq, this::followEntry);
        }
        slice.addCost(stepCount);
    }

    /** Returns the entries that have deleted characters of the sources. */
    Set<Long> listDeletionSeqs() {
        return returnsBySeq.keySet();
    }

    /** Gives {@code anchor} those of its lost characters that the entry inserts with {@code hunks}. */
    void restoreAnchor(Anchor anchor, long seq, Hunks hunks) {
        int firstOffset = Integer.MAX_VALUE;
        int lastOffset = -1;
        long firstDeletionSeq = seq;
        for (Deletion lost : anchor.deletions) {
            for (Return returned : listReturnsNear(lost)) {
                slice.addCost(1);
                int start = Math.max(lost.start(), returned.deletion.start());
                int end = Math.min(lost.end(), returned.deletion.end());
                if (start < end) {
                    int shift = returned.insertOffset - returned.deletion.start();
                    firstOffset = Math.min(firstOffset, start + shift);
                    lastOffset = Math.max(lastOffset, end - 1 + shift);
                    firstDeletionSeq = Math.min(firstDeletionSeq, lost.seq());
                }
            }
        }
        Hunk first = hunks.findInsertion(firstOffset);
        Hunk last = hunks.findInsertion(lastOffset);
        if (first != null && last != null) {
            anchor.addReturnedRange(
                    seq,
                    firstDeletionSeq,
                    first.resultIndex() + firstOffset - first.insertOffset(),
                    last.resultIndex() + lastOffset - last.insertOffset() + 1);
        }
    }

    /** Includes every return that overlaps {@code deletion}, and at most one other. */
    private Collection<Return> listReturnsNear(Deletion deletion) {
        NavigableMap<Integer, Return> returns = returnsBySeq.get(deletion.seq());
        if (returns == null) {
            return List.of();
        }
        int firstStart = Objects.requireNonNullElse(returns.floorKey(deletion.start()), deletion.start());
        return returns.subMap(firstStart, deletion.end()).values();
    }

    /** Characters that an entry inserts twice return with the first of those sources. */
    private void addReturn(Return returned) {
        Deletion deletion = returned.deletion;
        NavigableMap<Integer, Return> returns = returnsBySeq.computeIfAbsent(deletion.seq(), seq -> new TreeMap<>());
        Map.Entry<Integer, Return> previous = returns.lowerEntry(deletion.end());
        if (previous == null || previous.getValue().deletion.end() <= deletion.start()) {
            returns.put(deletion.start(), returned);
        }
    }

    private boolean followEntry(long seq, Entry logged) {
        while (!laterSources.isEmpty() && laterSources.element().address().seq() < seq) {
            startSource(laterSources.remove());
        }
        Delta edit = DeltaCodec.decode(logged.delta());
        var hunks = new Hunks(edit);
        slice.addCost(WorkSlice.estimateEntryCost(logged));
        stepCount += 1 + pieces.size() + logged.delta().length / BYTES_PER_STEP;
        List<Piece> remaining = new ArrayList<>(pieces.size());
        for (Piece piece : pieces) {
            splitPiece(piece, seq, hunks, remaining);
        }
        pieces = remaining;
        List<Source> inserted = logged.user().equals(entry.user())
                ? sourcesByEdit.remove(new EditId(logged.clientId(), logged.clientSeq()))
                : null;
        if (inserted != null) {
            inserted.forEach(source -> addInsertedPieces(source, hunks));
        }
        return stepCount < MAX_STEP_COUNT && !(pieces.isEmpty() && sourcesByEdit.isEmpty());
    }

    private void startSource(Source source) {
        Address address = source.address();
        if (address.clientSeq() == 0) {
            pieces.add(new Piece(source.insertOffset(), address.index(), address.index() + address.length()));
        } else {
            String clientId = address.clientId().isEmpty() ? entry.clientId() : address.clientId();
            sourcesByEdit
                    .computeIfAbsent(new EditId(clientId, address.clientSeq()), editId -> new ArrayList<>(1))
                    .add(source);
        }
    }

    private void addInsertedPieces(Source source, Hunks hunks) {
        Address address = source.address();
        int offset = address.index();
        int endOffset = offset + address.length();
        for (Hunk hunk = hunks.findInsertion(offset);
                hunk != null && offset < endOffset && stepCount++ < MAX_STEP_COUNT;
                hunk = hunks.findInsertion(offset)) {
            int length = Math.min(endOffset, hunk.insertOffset() + hunk.insertedLength()) - offset;
            int start = hunk.resultIndex() + offset - hunk.insertOffset();
            pieces.add(new Piece(source.insertOffset() + offset - address.index(), start, start + length));
            offset += length;
        }
    }

    /** Records what {@code hunks} delete of {@code piece}, and adds the rest to {@code remaining}. */
    private void splitPiece(Piece piece, long seq, Hunks hunks, List<Piece> remaining) {
        int index = piece.start;
        for (Hunk hunk : hunks.listHunksWithin(piece.start, piece.end)) {
            if (stepCount++ >= MAX_STEP_COUNT) {
                return;
            }
            int deletedStart = Math.max(index, hunk.start());
            keepRange(piece, index, deletedStart, hunks, remaining);
            index = Math.min(piece.end, hunk.end());
            if (deletedStart < index) {
                addReturn(new Return(
                        new Deletion(seq, deletedStart, index), piece.insertOffset + deletedStart - piece.start));
            }
        }
        keepRange(piece, index, piece.end, hunks, remaining);
    }

    private static void keepRange(Piece piece, int index, int limit, Hunks hunks, List<Piece> remaining) {
        if (index < limit) {
            int newStart = hunks.mapCharacter(index);
            remaining.add(new Piece(piece.insertOffset + index - piece.start, newStart, newStart + limit - index));
        }
    }
}
