package dev.lattice.simulation.check;

import dev.lattice.protocol.Entry;
import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.store.LogRecord;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;

/** The staged parts under one document ID: those that ever committed, and those that replicas must hold now. */
public final class UploadHistory {
    private record PartId(long uploadId, int index) {}

    private final String documentId;
    private final LongSupplier clock;
    private final Map<PartId, byte[]> committedParts = new HashMap<>();
    private final Set<PartId> retainedParts = new HashSet<>();
    private long lastLogIndex;
    private long lastPartNanos;
    private boolean created;

    UploadHistory(String documentId, LongSupplier clock) {
        this.documentId = documentId;
        this.clock = clock;
    }

    public int getRetainedPartCount() {
        return retainedParts.size();
    }

    /** Returns whether the ID has parts and no document. */
    public boolean isUnfinished() {
        return !created && !retainedParts.isEmpty();
    }

    public boolean isCommitted(long uploadId, int index, byte[] bytes) {
        return Arrays.equals(committedParts.get(new PartId(uploadId, index)), bytes);
    }

    /** Joins the parts of {@code content}, none of which may have been discarded. */
    public byte[] joinParts(StagedContent content) {
        var joined = new ByteWriter();
        for (int index = 0; joined.size() < content.byteCount(); index++) {
            var partId = new PartId(content.uploadId(), index);
            if (!retainedParts.contains(partId)) {
                throw createViolation("used " + partId + ", which is uncommitted or was discarded");
            }
            joined.writeRaw(Objects.requireNonNull(committedParts.get(partId)));
        }
        return joined.toByteArray();
    }

    /** Records that a node treats {@code record} as committed. Repetitions of a {@code logIndex} are ignored. */
    void recordCommit(long logIndex, LogRecord record, Duration uploadTimeout) {
        if (logIndex <= lastLogIndex) {
            return;
        }
        lastLogIndex = logIndex;
        if (record instanceof LogRecord.ContentPart part) {
            requireNoDocument(record);
            var partId = new PartId(part.uploadId(), part.index());
            committedParts.put(partId, part.bytes());
            retainedParts.add(partId);
            lastPartNanos = clock.getAsLong();
        } else if (record instanceof LogRecord.UploadExpiry) {
            requireNoDocument(record);
            Duration idleTime = Duration.ofNanos(clock.getAsLong() - lastPartNanos);
            if (idleTime.compareTo(uploadTimeout) < 0) {
                throw createViolation("expired after idleTime=" + idleTime + ", below uploadTimeout=" + uploadTimeout);
            }
            retainedParts.clear();
        } else if (record instanceof LogRecord.Creation creation) {
            created = true;
            StagedContent staged = StagedContent.parseStoredDelta(
                    Entry.readFrom(new ByteReader(creation.entry())).delta());
            retainedParts.removeIf(partId -> staged == null || partId.uploadId() != staged.uploadId());
        }
    }

    private void requireNoDocument(LogRecord record) {
        if (created) {
            throw createViolation("committed " + record + " after its creation");
        }
    }

    private AssertionError createViolation(String problem) {
        return new AssertionError("document=" + documentId + " " + problem);
    }
}
