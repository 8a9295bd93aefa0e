package dev.lattice.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads one document's marks and pending checks from the store and the records that it may not reflect yet. */
public final class ConflictReader {
    private final KeyValueReader store;
    private final DocumentKeys keys;
    private final List<LogRecord> overlay;
    private final Set<Long> removedIds = new HashSet<>();
    private final Map<String, List<LogRecord.ReadAccess>> accesses = new HashMap<>();
    private final Map<Long, Long> baseSeqs = new HashMap<>();

    ConflictReader(KeyValueReader store, DocumentKeys keys, List<LogRecord> overlay) {
        this.store = store;
        this.keys = keys;
        this.overlay = overlay;
        for (LogRecord record : overlay) {
            if (record instanceof LogRecord.ConflictResolution resolution) {
                removedIds.add(resolution.conflictId());
            } else if (record instanceof LogRecord.ReadAccess access) {
                accesses.computeIfAbsent(access.user(), user -> new ArrayList<>())
                        .add(access);
            } else if (record instanceof LogRecord.EditBase base) {
                baseSeqs.put(base.seq(), base.baseSeq());
            }
        }
    }

    public boolean isRemoved(long conflictId) {
        return removedIds.contains(conflictId) || store.get(keys.createResolutionKey(conflictId)) != null;
    }

    /** Returns the earliest version that {@code user} has shown by entry {@code seq} that it may read, or 0 if none is logged. */
    public long findFirstReadableSeq(String user, long seq) {
        var seqs = new LongSummaryStatistics();
        for (LogRecord.ReadAccess access : accesses.getOrDefault(user, List.of())) {
            if (access.seq() <= seq) {
                seqs.accept(access.firstReadableSeq());
            }
        }
        store.scanRange(keys.createAccessKey(user, 0, 0), keys.createAccessKey(user, Long.MAX_VALUE, 0), stored -> {
            boolean isLater = DocumentKeys.parseSeq(stored.key()) > seq;
            if (!isLater) {
                seqs.accept(StoredFormat.openValue(stored.value()).readVarint());
            }
            return isLater;
        });
        return seqs.getCount() == 0 ? 0 : seqs.getMin();
    }

    /** Returns the logged base of entry {@code seq}, or else the version before it. */
    public long findBaseSeq(long seq) {
        byte[] value = store.get(keys.createBaseKey(seq));
        return value == null
                ? baseSeqs.getOrDefault(seq, seq - 1)
                : StoredFormat.openValue(value).readVarint();
    }

    /** Visits the marks that were not removed, until {@code visitor} returns false. */
    public void visitMarks(Predicate<StoredMark> visitor) {
        Map<Long, StoredMark> latestMarks = new LinkedHashMap<>();
        for (LogRecord record : overlay) {
            if (record instanceof LogRecord.ConflictReport report) {
                latestMarks.put(report.mark().conflict().id(), report.mark());
            }
        }
        Predicate<StoredMark> visitUnlessRemoved =
                mark -> isRemoved(mark.conflict().id()) || visitor.test(mark);
        if (latestMarks.values().stream().allMatch(visitUnlessRemoved)) {
            store.scanRange(keys.createConflictKey(0), keys.createConflictKey(Long.MAX_VALUE), stored -> {
                StoredMark mark = StoredMark.readFrom(StoredFormat.openValue(stored.value()));
                return latestMarks.containsKey(mark.conflict().id()) || visitUnlessRemoved.test(mark);
            });
        }
    }

    /** Visits the choices of the dismissed conflicts, some of them twice. */
    public void visitDismissedChoices(Consumer<StoredChoices> visitor) {
        for (LogRecord record : overlay) {
            if (record instanceof LogRecord.ConflictResolution resolution && resolution.choices() != null) {
                visitor.accept(resolution.choices());
            }
        }
        store.scanRange(keys.createResolutionKey(0), keys.createResolutionKey(Long.MAX_VALUE), stored -> {
            ByteReader value = StoredFormat.openValue(stored.value());
            if (value.hasRemaining()) {
                visitor.accept(StoredChoices.readFrom(value));
            }
            return true;
        });
    }

    /** Returns the first check after entry {@code afterSeq}, through which all checks must be complete or in progress. */
    public Optional<PendingCheck> findPendingCheck(long afterSeq) {
        List<PendingCheck> checks = new ArrayList<>(1);
        store.scanRange(
                keys.createCheckKey(afterSeq + 1),
                keys.createCheckKey(Long.MAX_VALUE),
                stored -> !checks.add(PendingCheck.readFrom(StoredFormat.openValue(stored.value()))));
        return checks.stream()
                .findFirst()
                .or(() -> overlay.stream()
                        .filter(LogRecord.Edit.class::isInstance)
                        .map(LogRecord.Edit.class::cast)
                        .filter(edit ->
                                edit.seq() > afterSeq && !edit.originals().isEmpty())
                        .findFirst()
                        .map(PendingCheck::fromEdit));
    }
}
