package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.ConflictDetector;
import dev.lattice.conflict.OpenConflict;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.store.ConflictReader;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;

/**
 * Stores a detector below feature level 5: its checkpoint in a record that release 0.4.0 ignores, and each open conflict as a {@link
 * StoredMark}, which an owner of that release continues. The checkpoint lists the marks that it covers, so a load finds what such an
 * owner has changed since. See journal/level-4-conflicts.md.
 */
final class MarkMirror {
    private static final long MAX_CONFLICT_ID = 1_000_000_000_000_000_000L;
    /** Release 0.2.0 had no quota. Beyond this, a load omits a mark's wordings. */
    private static final long MAX_LOADED_WORDING_BYTES = 8 << 20;

    /**
     * @param checkpoint may be empty if it has no dispute
     * @param dismissedIds the conflicts of {@code checkpoint} whose marks an earlier release has removed
     * @param newMarks the open and ended marks that an earlier release has stored after {@code checkpoint}
     */
    record Loaded(byte[] checkpoint, List<Long> dismissedIds, List<StoredMark> newMarks) {}

    /** {@code markId} differs from {@code conflictId} if that was removed before. */
    private record MirroredConflict(long conflictId, long markId, long fingerprint) {}

    private final String documentId;
    /** The fingerprint of each open mark, by its ID. */
    private final Map<Long, Long> openMarks = new LinkedHashMap<>();
    /** The open marks that may differ from their conflicts. */
    private final Set<Long> outdatedMarkIds = new HashSet<>();

    private final Set<Long> endedFingerprints = new LinkedHashSet<>();

    MarkMirror(String documentId) {
        this.documentId = documentId;
    }

    /** Blocks. */
    Loaded loadState(ConflictReader stored) {
        byte[] checkpoint = {};
        List<Long> dismissedIds = new ArrayList<>();
        Set<Long> currentFingerprints = new HashSet<>();
        Set<Long> earlierFingerprints = new HashSet<>();
        byte[] encoded = stored.findHiddenCheckpoint().orElse(null);
        if (encoded != null) {
            var reader = new ByteReader(encoded);
            checkpoint = reader.readBytes();
            for (MirroredConflict conflict : reader.readList(
                    fields -> new MirroredConflict(fields.readVarint(), fields.readVarint(), fields.readInt64()))) {
                currentFingerprints.add(conflict.fingerprint);
                if (stored.isRemoved(conflict.markId)) {
                    dismissedIds.add(conflict.conflictId);
                }
            }
            earlierFingerprints.addAll(reader.readList(ByteReader::readInt64));
        }
        List<StoredMark> newMarks = new ArrayList<>();
        long[] wordingBytes = {0};
        stored.visitMarks(mark -> {
            long fingerprint = computeFingerprint(mark);
            Conflict conflict = mark.conflict();
            if (mark.isOpen()) {
                openMarks.put(conflict.id(), fingerprint);
            } else {
                endedFingerprints.add(fingerprint);
            }
            if (!currentFingerprints.contains(fingerprint)) {
                outdatedMarkIds.add(conflict.id());
                if (!earlierFingerprints.contains(fingerprint)) {
                    wordingBytes[0] += conflict.countWordingBytes();
                    newMarks.add(wordingBytes[0] <= MAX_LOADED_WORDING_BYTES ? mark : mark.withoutWordings());
                }
            }
            return true;
        });
        return new Loaded(checkpoint, dismissedIds, newMarks);
    }

    boolean hasOpenMark(long markId) {
        return openMarks.containsKey(markId);
    }

    /**
     * Returns the checkpoint of {@code detector}, which is at the start of its segment, and then the changed marks, or no record if neither is needed. Blocks.
     *
     * @param storesCheckpoint whether the checkpoint is needed even if no mark has changed
     * @param isChanged tells the IDs of the conflicts to store again
     * @param removedIds gains the IDs of the marks to remove after these records, and loses those of open marks
     */
    List<LogRecord> createRecords(
            ConflictReader stored,
            ConflictDetector detector,
            boolean storesCheckpoint,
            LongPredicate isChanged,
            Set<Long> removedIds) {
        // A failover may keep the checkpoint without the records that replace these marks.
        Set<Long> earlierFingerprints = new LinkedHashSet<>(openMarks.values());
        earlierFingerprints.addAll(endedFingerprints);
        Set<Long> endedIds = new LinkedHashSet<>(openMarks.keySet());
        List<MirroredConflict> conflicts = new ArrayList<>();
        List<LogRecord> records = new ArrayList<>();
        for (OpenConflict conflict : detector.listConflicts()) {
            long markId = hasOpenMark(conflict.id()) ? conflict.id() : findUnusedId(stored, conflict.id());
            Long fingerprint = openMarks.get(markId);
            if (fingerprint == null || outdatedMarkIds.contains(markId) || isChanged.test(conflict.id())) {
                StoredMark mark = createMark(conflict, markId);
                records.add(new LogRecord.ConflictReport(documentId, mark));
                fingerprint = computeFingerprint(mark);
                openMarks.put(markId, fingerprint);
            }
            conflicts.add(new MirroredConflict(conflict.id(), markId, fingerprint));
            endedIds.remove(markId);
            removedIds.remove(markId);
        }
        outdatedMarkIds.clear();
        openMarks.keySet().removeAll(endedIds);
        removedIds.addAll(endedIds);
        if (storesCheckpoint || !records.isEmpty() || !endedIds.isEmpty()) {
            byte[] encoded = new ByteWriter()
                    .writeBytes(detector.getSegmentStart().checkpoint())
                    .writeList(
                            conflicts,
                            (writer, conflict) -> writer.writeVarint(conflict.conflictId)
                                    .writeVarint(conflict.markId)
                                    .writeInt64(conflict.fingerprint))
                    .writeList(earlierFingerprints, ByteWriter::writeInt64)
                    .toByteArray();
            records.addAll(0, stored.createHiddenCheckpoint(documentId, encoded));
        }
        return records;
    }

    private static long computeFingerprint(StoredMark mark) {
        Conflict conflict = mark.conflict();
        long fingerprint = mark.isOpen() ? 1 : 0;
        for (long field : new long[] {
            conflict.id(),
            conflict.seq(),
            conflict.start(),
            conflict.end(),
            conflict.users().size()
        }) {
            fingerprint = new SplittableRandom(fingerprint + field).nextLong();
        }
        return fingerprint;
    }

    private static long findUnusedId(ConflictReader stored, long conflictId) {
        var random = new SplittableRandom(conflictId);
        long id = conflictId;
        while (stored.isRemoved(id)) {
            id = random.nextLong(1, MAX_CONFLICT_ID);
        }
        return id;
    }

    private static StoredMark createMark(OpenConflict conflict, long id) {
        int readerCount = conflict.wordings().isEmpty()
                ? 0
                : (int) conflict.users().stream()
                        .takeWhile(user -> conflict.wordings().stream()
                                .allMatch(wording -> wording.readers().contains(user)))
                        .count();
        List<Conflict.Wording> wordings = conflict.toConflict().wordings();
        return StoredMark.fromConflict(
                new Conflict(id, conflict.seq(), conflict.start(), conflict.end(), conflict.users(), wordings),
                readerCount);
    }
}
