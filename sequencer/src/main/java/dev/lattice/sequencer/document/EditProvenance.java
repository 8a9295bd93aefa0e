package dev.lattice.sequencer.document;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Announcement;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.store.LogRecord;

/** In a document that has had a conflict, logs what the marks must know about an edit beyond its entry. */
final class EditProvenance {
    private final DocumentLog log;
    private final ClusterLevel clusterLevel;

    /** The last entry that changed a format, or 0. */
    private long lastFormatSeq;

    EditProvenance(DocumentLog log, ClusterLevel clusterLevel) {
        this.log = log;
        this.clusterLevel = clusterLevel;
    }

    /** Appends the records that precede the entry of {@code submission}, whose delta is {@code transformed}. */
    void appendRecords(Submission submission, ClientState client, Delta transformed) {
        if (!isEnabled()) {
            return;
        }
        long headSeq = log.getAssignedSeq();
        long firstReadableSeq = Math.min(headSeq, submission.originals().firstReadableSeq());
        if (firstReadableSeq < client.loggedReadableSeq) {
            client.loggedReadableSeq = firstReadableSeq;
            log.appendRecord(new LogRecord.ReadAccess(
                    log.getDocumentId(), headSeq + 1, submission.client().user(), firstReadableSeq));
        }
        long baseSeq = transformed.getLengthChange() < -1 ? findOriginalBaseSeq(submission) : headSeq;
        if (baseSeq < headSeq) {
            log.appendRecord(new LogRecord.EditBase(log.getDocumentId(), headSeq + 1, baseSeq));
        }
    }

    /**
     * Returns {@code originals}, preceded by that of {@code bridge} if a format and a replacement may have collided. No client
     * reports that for a timely edit, and the check marks the text that lacks the format.
     */
    Originals addFormatOriginal(Originals originals, Submission submission, Bridge bridge, Delta transformed) {
        boolean followsFormat = submission.baseSeq() < lastFormatSeq;
        if (transformed.getFormattedLength() > 0) {
            lastFormatSeq = log.getAssignedSeq() + 1;
        }
        if (!submission.pipelined() || !isEnabled()) {
            return originals;
        }
        Delta submitted = bridge.edits().get(bridge.edits().size() - 1).delta();
        int insertedLength = submitted.getInsertedLength();
        boolean isReplacement = insertedLength > 0 && submitted.getLengthChange() < insertedLength;
        if (!(followsFormat && isReplacement) && transformed.getFormattedLength() >= submitted.getFormattedLength()) {
            return originals;
        }
        byte[] encoded = new ByteWriter()
                .writeRaw(bridge.toOriginal(submission.clientSeq()).toBytes())
                .writeRaw(originals.encoded())
                .toByteArray();
        return encoded.length > Limits.MAX_ORIGINALS_BYTES
                ? originals
                : new Originals(encoded, originals.firstReadableSeq());
    }

    private boolean isEnabled() {
        return log.getCommittedHead().conflicts().hasHadConflicts() && clusterLevel.isEnabled(Feature.MARK_DETAILS);
    }

    /** A client transforms a late edit before it sends it, so only its original has the version that its author saw. */
    private static long findOriginalBaseSeq(Submission submission) {
        var originals =
                new ByteReader(Announcement.removeFrom(submission.originals()).encoded());
        if (!originals.hasRemaining()) {
            return submission.baseSeq();
        }
        try {
            Originals.skipSeparator(originals);
            return Math.min(submission.baseSeq(), originals.readVarint());
        } catch (MalformedDataException exception) {
            return submission.baseSeq();
        }
    }
}
