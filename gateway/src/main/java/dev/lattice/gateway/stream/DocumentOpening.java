package dev.lattice.gateway.stream;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.ResumeTokens;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.Job;

/** Answers one OPEN message on a live stream: decides between a snapshot and a resume, and checks the resume point. */
final class DocumentOpening {
    private static final long SNAPSHOT_THRESHOLD_ENTRIES = 100_000;
    /** About half of a keystroke's entry, so a snapshot is chosen only if it is much smaller than the entries. */
    private static final int SNAPSHOT_BYTES_PER_MISSED_ENTRY = 16;

    private final StreamContext context;
    private final DocumentStream stream;
    private final ClientSession session;
    private final Grant grant;
    private final ClientMessage.Open request;

    DocumentOpening(
            StreamContext context,
            DocumentStream stream,
            ClientSession session,
            Grant grant,
            ClientMessage.Open request) {
        this.context = context;
        this.stream = stream;
        this.session = session;
        this.grant = grant;
        this.request = request;
    }

    static RefusalException createGenerationMismatch(String documentId) {
        return new RefusalException(
                ErrorCode.GENERATION_MISMATCH,
                "Document " + documentId + " was restored or created again after this copy was opened");
    }

    /** Ends in {@link ClientSession#startReading} or {@link ClientSession#fail}. */
    void start() {
        if (canResumeSnapshot()) {
            stream.getSnapshots()
                    .requestVersion(session, request.partialDownload().seq(), this::openWithSnapshot);
        } else if (request.generation() == 0) {
            requestCurrentSnapshot();
        } else if (request.generation() != stream.getGeneration()) {
            session.fail(createGenerationMismatch(stream.getDocumentId()));
        } else if (request.seq() > stream.getHeadSeq()) {
            confirmResumePoint();
        } else {
            resume();
        }
    }

    /** The token proves that a gateway has already offered this version to the user. */
    private boolean canResumeSnapshot() {
        PartialDownload partial = request.partialDownload();
        boolean expectsSnapshot = request.generation() == 0
                || (request.generation() == stream.getGeneration()
                        && request.acceptsSnapshot()
                        && partial.seq() > request.seq());
        return expectsSnapshot
                && partial.snapshotGeneration() == stream.getGeneration()
                && partial.seq() > 0
                && partial.seq() <= stream.getHeadSeq()
                && context.resumeTokens()
                        .permitsResume(
                                partial.snapshotToken(),
                                grant.user(),
                                stream.getDocumentId(),
                                stream.getGeneration(),
                                partial.seq())
                && (grant.canReadHistory() || ResumeTokens.readSeq(partial.snapshotToken()) == partial.seq());
    }

    /** The client's previous gateway may have received entries that are still on their way to this one. */
    private void confirmResumePoint() {
        context.requests()
                .send(
                        Job.createUnmetered(grant.user()),
                        stream.getDocumentId(),
                        new DocumentRequest.ReadEntries(request.seq() - 1, 1),
                        () -> false,
                        response -> {
                            if (response instanceof DocumentResponse.Failure failure) {
                                session.fail(new RefusalException(failure));
                                return;
                            }
                            var page = (DocumentResponse.Entries) response;
                            if (page.generation() != request.generation()) {
                                session.fail(createGenerationMismatch(stream.getDocumentId()));
                            } else if (page.entries().isEmpty()) {
                                session.fail(new RefusalException(
                                        ErrorCode.FUTURE_SEQ,
                                        "Cannot resume from seq=" + request.seq()
                                                + ", which is past the end of the log"));
                            } else {
                                resume();
                            }
                        });
    }

    private void resume() {
        boolean hasValidToken = context.resumeTokens()
                .permitsResume(
                        request.resumeToken(),
                        grant.user(),
                        stream.getDocumentId(),
                        request.generation(),
                        request.seq());
        long missedCount = stream.getHeadSeq() - request.seq();
        if (!hasValidToken && context.resumeTokens().lacksClusterKey(request.resumeToken())) {
            session.fail(new RefusalException(
                    ErrorCode.UNAVAILABLE, "This gateway has not received the cluster's resume key"));
            return;
        }
        if (!hasValidToken && missedCount > 0 && !grant.canReadHistory()) {
            session.fail(new RefusalException(
                    ErrorCode.HISTORY_FORBIDDEN,
                    "Resuming from seq=" + request.seq() + " requires its resume token or the history permission"));
            return;
        }
        // The old token's seq stays, because it also permits the earlier points that the client may have stored.
        byte[] token = issueResumeToken(hasValidToken ? ResumeTokens.readSeq(request.resumeToken()) : request.seq());
        sendMissedChanges(token);
    }

    private void requestCurrentSnapshot() {
        stream.getSnapshots().requestSnapshot(session, this::openWithSnapshot);
    }

    private void sendMissedChanges(byte[] token) {
        long missedCount = stream.getHeadSeq() - request.seq();
        if (!request.acceptsSnapshot() || missedCount <= SNAPSHOT_THRESHOLD_ENTRIES) {
            openWithEntries(token);
            return;
        }
        stream.getSnapshots().requestSnapshot(session, snapshot -> {
            if (snapshot.getByteCount() / SNAPSHOT_BYTES_PER_MISSED_ENTRY < missedCount) {
                openWithSnapshot(snapshot);
            } else {
                openWithEntries(token);
            }
        });
    }

    private void openWithEntries(byte[] resumeToken) {
        context.metrics().resumes.increment();
        session.startReading(stream, request.seq(), resumeToken, null);
    }

    private void openWithSnapshot(SharedSnapshot snapshot) {
        context.metrics().snapshotsSent.increment();
        session.startReading(stream, snapshot.getSeq(), issueResumeToken(snapshot.getSeq()), snapshot);
    }

    private byte[] issueResumeToken(long seq) {
        return context.resumeTokens().issueToken(grant.user(), stream.getDocumentId(), stream.getGeneration(), seq);
    }
}
