package dev.lattice.sequencer.link;

import dev.lattice.history.RedlineWriter;
import dev.lattice.history.RestoringEdit;
import dev.lattice.history.Timeline;
import dev.lattice.history.VersionComparison;
import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.DocumentReader;

/**
 * Answers one query about past versions, off the event loop. Each confirms the epoch first: a deposed owner may not know
 * the latest entries and names, or that the document was deleted.
 */
record HistoryRequest(DocumentLog document, Responder respond) {
    private interface Query {
        DocumentResponse runQuery(DocumentReader reader, long headSeq);
    }

    void readVersion(long seq, boolean acceptsCompression) {
        long generation = document.getGeneration();
        startQuery(
                seq,
                (reader, headSeq) -> ReadRequest.createContent(
                        generation,
                        seq,
                        reader.readHead().schemaVersion(),
                        reader.readEncodedContent(seq),
                        acceptsCompression));
    }

    void findVersion(long timeMillis, long nowMillis) {
        startQuery(1, (reader, headSeq) -> {
            long seq = Timeline.findVersion(reader, headSeq, timeMillis, nowMillis);
            return seq > 0
                    ? new DocumentResponse.Committed(seq)
                    : Failures.createPermanent(
                            ErrorCode.DOCUMENT_NOT_FOUND, "The document did not exist yet at time=" + timeMillis);
        });
    }

    void listVersions(DocumentRequest.ListVersions request) {
        startQuery(
                1, (reader, headSeq) -> new DocumentResponse.Versions(Timeline.listVersions(reader, headSeq, request)));
    }

    void listAuthors(DocumentRequest.ListAuthors request) {
        startQuery(
                1, (reader, headSeq) -> new DocumentResponse.Authors(Timeline.listAuthors(reader, headSeq, request)));
    }

    void readRedline(DocumentRequest.ReadRedline request) {
        startComparison(
                request.fromSeq(),
                request.toSeq(),
                (comparison, lastSeq) -> RedlineWriter.encodePassages(comparison, request.firstSeq())
                        .<DocumentResponse>map(passages -> new DocumentResponse.Redline(lastSeq, passages))
                        .orElseGet(() -> Failures.createPermanent(
                                ErrorCode.DOCUMENT_TOO_LARGE,
                                "The redline exceeds " + Limits.MAX_CONTENT_BYTES
                                        + " bytes; compare closer versions")));
    }

    void readRestoringEdit(long seq, long baseSeq) {
        startComparison(seq, baseSeq, (comparison, lastSeq) -> {
            Delta edit = RestoringEdit.createEdit(comparison);
            try {
                Schema.validateEdit(edit);
            } catch (InvalidDeltaException exception) {
                return Failures.createPermanent(
                        ErrorCode.EDIT_TOO_LARGE,
                        "Restoring seq=" + seq + " needs more than one edit: " + exception.getMessage()
                                + "; restore a closer version first");
            }
            return new DocumentResponse.Edit(DeltaCodec.encode(edit));
        });
    }

    private interface ComparisonEncoder {
        DocumentResponse createResponse(VersionComparison comparison, long toSeq);
    }

    /** {@code toSeq} 0 is the latest version. */
    private void startComparison(long fromSeq, long toSeq, ComparisonEncoder encoder) {
        if (fromSeq < 1 || (toSeq != 0 && fromSeq > toSeq)) {
            respond.accept(Failures.createPermanent(
                    ErrorCode.MALFORMED_REQUEST,
                    "The earlier seq=" + fromSeq + " must be from 1 to the later seq=" + toSeq));
            return;
        }
        startQuery(Math.max(fromSeq, toSeq), (reader, headSeq) -> {
            long lastSeq = toSeq == 0 ? headSeq : toSeq;
            var meter = new CostMeter(respond.job());
            try {
                return encoder.createResponse(new VersionComparison(reader, fromSeq, lastSeq, meter), lastSeq);
            } catch (CostMeter.TooCostlyException exception) {
                return Failures.createPermanent(
                        ErrorCode.DOCUMENT_TOO_LARGE,
                        "Comparing seq=%d with seq=%d is too costly (%s); choose closer versions"
                                .formatted(fromSeq, lastSeq, exception.getMessage()));
            } finally {
                meter.releaseBytes(meter.getByteCount());
            }
        });
    }

    private void startQuery(long requiredSeq, Query query) {
        document.getTasks()
                .confirmEpoch(
                        () -> {
                            long headSeq = document.getCommittedSeq();
                            if (requiredSeq > headSeq) {
                                respond.accept(Failures.createFutureSeq(requiredSeq, headSeq));
                            } else {
                                document.getTasks()
                                        .readCommitted(
                                                respond.job(),
                                                TaskClass.HISTORY,
                                                reader -> query.runQuery(reader, headSeq),
                                                respond,
                                                respond::accept);
                            }
                        },
                        respond::accept);
    }
}
