package dev.lattice.sequencer.shard;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentResponse.Failure;

/** Creates the failures that several parts of the sequencer report. */
public final class Failures {
    private static final int OVERLOAD_RETRY_MILLIS = 100;
    private static final int ERROR_RETRY_MILLIS = 1000;

    private Failures() {}

    public static Failure createPermanent(ErrorCode code, String message) {
        return new Failure(code, message, 0);
    }

    public static Failure createOverloaded(String cause) {
        return new Failure(ErrorCode.OVERLOADED, "The document's owner is overloaded: " + cause, OVERLOAD_RETRY_MILLIS);
    }

    public static Failure createBacklogFull() {
        return createOverloaded("its log has a full backlog or is being handed over");
    }

    public static Failure createNotFound(String documentId) {
        return createPermanent(ErrorCode.DOCUMENT_NOT_FOUND, "Document " + documentId + " does not exist");
    }

    public static Failure createFutureSeq(long seq, long committedSeq) {
        return createPermanent(ErrorCode.FUTURE_SEQ, "seq=" + seq + " exceeds the document's seq=" + committedSeq);
    }

    public static Failure createDeleted(String documentId) {
        return createPermanent(ErrorCode.DOCUMENT_DELETED, "Document " + documentId + " was deleted");
    }

    public static Failure createChangedVersion(long requiredSeq) {
        return createPermanent(
                ErrorCode.PRECONDITION_FAILED, "The document is not at seq=" + requiredSeq + "; read it again");
    }

    public static Failure createExpiredCursor() {
        return createPermanent(
                ErrorCode.CURSOR_EXPIRED,
                "The cursor precedes a restore or a forced recovery; start again without a cursor");
    }

    public static Failure createRestoring(String documentId) {
        return new Failure(ErrorCode.UNAVAILABLE, "Document " + documentId + " is being restored", ERROR_RETRY_MILLIS);
    }

    static Failure createStopped(String documentId) {
        return new Failure(
                ErrorCode.INTERNAL_ERROR,
                "Document " + documentId
                        + " has a record that its owner's release cannot interpret; upgrade that sequencer",
                ERROR_RETRY_MILLIS);
    }

    static Failure createNotOwner(int shard) {
        return new Failure(ErrorCode.NOT_OWNER, "This node does not serve shard=" + shard, 0);
    }

    static Failure createUnavailable(int shard) {
        return new Failure(
                ErrorCode.UNAVAILABLE, "The owner of shard=" + shard + " lost its quorum", OVERLOAD_RETRY_MILLIS);
    }

    public static Failure createExpiredUpload(String documentId) {
        return new Failure(
                ErrorCode.INTERNAL_ERROR,
                "The upload of document " + documentId + " timed out or lacks a part; repeat the request",
                ERROR_RETRY_MILLIS);
    }

    public static Failure createInternalError(String documentId) {
        return new Failure(
                ErrorCode.INTERNAL_ERROR,
                "Cannot read or process document " + documentId + "; the owner's log has the cause",
                ERROR_RETRY_MILLIS);
    }
}
