package dev.lattice.gateway.stream;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.ResumeClaims;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.Job;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

    /** Throws if {@code open} is invalid for any document. */
    static void validateRequest(ClientMessage.Open open) {
        if (open.schemaVersion() != Schema.INITIAL_VERSION) {
            throw new RefusalException(
                    ErrorCode.UNSUPPORTED_SCHEMA,
                    "schemaVersion=" + open.schemaVersion() + " must be " + Schema.INITIAL_VERSION);
        }
        if (!Limits.isValidClientId(open.clientId())) {
            throw new MalformedDataException("clientId must be 1 to 64 characters of A-Z a-z 0-9 _ . : -");
        }
        if (Limits.isReservedClientId(open.clientId())) {
            throw new MalformedDataException("clientId=" + open.clientId() + " is reserved for restores and repairs");
        }
        if (open.generation() == 0 && open.seq() != 0) {
            throw new MalformedDataException("resuming from seq=" + open.seq() + " requires a generation");
        }
    }

    static RefusalException createGenerationMismatch(String documentId) {
        return new RefusalException(
                ErrorCode.GENERATION_MISMATCH,
                "Document " + documentId + " was restored or created again after this copy was opened");
    }

    /** Ends in {@link ClientSession#startReading} or {@link ClientSession#fail}. */
    void start() {
        ResumeClaims downloadClaims = verifyPartialDownload();
        if (downloadClaims != null) {
            long seq = downloadClaims.seq();
            ResumeClaims claims = findInterruptionMillis(downloadClaims).isEmpty()
                    ? downloadClaims
                    : addInterruption(downloadClaims, seq);
            stream.getSnapshots()
                    .requestVersion(
                            session,
                            seq,
                            snapshot -> openWithSnapshot(
                                    snapshot,
                                    snapshot.getSeq() == seq ? claims : ResumeClaims.create(snapshot.getSeq(), grant)));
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

    /** Returns the claims for the version of the partial download, if its token proves that a gateway has offered that to the user. */
    private @Nullable ResumeClaims verifyPartialDownload() {
        PartialDownload partial = request.partialDownload();
        boolean expectsSnapshot = request.generation() == 0
                || (request.generation() == stream.getGeneration()
                        && request.acceptsSnapshot()
                        && partial.seq() > request.seq());
        if (!expectsSnapshot
                || partial.snapshotGeneration() != stream.getGeneration()
                || partial.seq() < Math.max(1, grant.historyFrom())
                || partial.seq() > stream.getHeadSeq()) {
            return null;
        }
        ResumeClaims claims = verifyToken(partial.snapshotToken(), partial.seq());
        if (claims == null || claims.seq() == partial.seq()) {
            return claims;
        }
        return grant.getHistoryVersions().contains(partial.seq()) ? ResumeClaims.create(partial.seq(), grant) : null;
    }

    /** Returns the claims of {@code token} if it permits resuming from {@code seq}. */
    private @Nullable ResumeClaims verifyToken(byte[] token, long seq) {
        ResumeClaims claims =
                context.resumeTokens().verifyToken(token, grant.user(), stream.getDocumentId(), stream.getGeneration());
        return claims != null && claims.seq() <= seq ? claims : null;
    }

    /** The client's previous gateway may have received entries that are still on their way to this one. */
    private void confirmResumePoint() {
        readEntry(request.seq(), entry -> resume());
    }

    private void readEntry(long seq, Consumer<byte[]> onEntry) {
        context.requests()
                .send(
                        Job.createUnmetered(grant.user()),
                        stream.getDocumentId(),
                        new DocumentRequest.ReadEntries(seq - 1, 1),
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
                                onEntry.accept(page.entries().get(0));
                            }
                        });
    }

    private void resume() {
        ResumeClaims claims = verifyToken(request.resumeToken(), request.seq());
        long missedCount = stream.getHeadSeq() - request.seq();
        if (claims == null && context.resumeTokens().lacksClusterKey(request.resumeToken())) {
            session.fail(new RefusalException(
                    ErrorCode.UNAVAILABLE, "This gateway has not received the cluster's resume key"));
            return;
        }
        if (claims == null && missedCount > 0 && !grant.getHistoryVersions().contains(Math.max(1, request.seq()))) {
            session.fail(new RefusalException(
                    ErrorCode.HISTORY_FORBIDDEN,
                    "Resuming from seq=" + request.seq() + " requires its resume token or the history permission"));
            return;
        }
        // The old token's seq stays, because it also permits the earlier points that the client may have stored.
        resumeWithClaims(claims == null ? ResumeClaims.create(request.seq(), grant) : claims);
    }

    /** The client chooses {@code request.seq()}, so only the time of that entry shows whether the previous JWT covered it. */
    private void resumeWithClaims(ResumeClaims claims) {
        OptionalLong endMillis = findInterruptionMillis(claims);
        long firstSeq = claims.versions().firstSeq();
        if (endMillis.isEmpty()) {
            sendMissedChanges(claims);
        } else if (claims.expiresAtMillis() == 0) {
            resumeWithoutTimes(claims);
        } else if (request.seq() <= firstSeq) {
            sendMissedChanges(addInterruption(claims, request.seq()));
        } else {
            readEntry(
                    request.seq(),
                    entry -> sendMissedChanges(addInterruption(
                            claims,
                            Entry.readFrom(new ByteReader(entry)).timeMillis() <= endMillis.getAsLong()
                                    ? request.seq()
                                    : firstSeq)));
        }
    }

    /** A token of feature level 4 has no times, but nothing was hidden if the JWT covers the entry after the token's version. */
    private void resumeWithoutTimes(ResumeClaims claims) {
        if (claims.seq() >= stream.getHeadSeq()) {
            sendMissedChanges(claims);
            return;
        }
        long startMillis = grant.getCoverageStartMillis(context.authenticator().getTimeMillis());
        readEntry(
                claims.seq() + 1,
                entry -> sendMissedChanges(
                        Entry.readFrom(new ByteReader(entry)).timeMillis() >= startMillis
                                ? claims
                                : addInterruption(claims, claims.seq())));
    }

    private OptionalLong findInterruptionMillis(ResumeClaims claims) {
        return context.resumeTokens().findInterruptionMillis(claims, grant, stream.getDocumentId());
    }

    private ResumeClaims addInterruption(ResumeClaims claims, long lastReadSeq) {
        long headSeq = Math.max(lastReadSeq, stream.getHeadSeq());
        return claims.withVersions(context.resumeTokens().addInterruption(claims.versions(), lastReadSeq, headSeq));
    }

    private void requestCurrentSnapshot() {
        stream.getSnapshots().requestSnapshot(session, this::openWithSnapshot);
    }

    private void sendMissedChanges(ResumeClaims claims) {
        long missedCount = stream.getHeadSeq() - request.seq();
        if (!request.acceptsSnapshot() || missedCount <= SNAPSHOT_THRESHOLD_ENTRIES) {
            openWithEntries(claims);
            return;
        }
        stream.getSnapshots().requestSnapshot(session, snapshot -> {
            if (snapshot.getByteCount() / SNAPSHOT_BYTES_PER_MISSED_ENTRY < missedCount) {
                openWithSnapshot(snapshot);
            } else {
                openWithEntries(claims);
            }
        });
    }

    private void openWithEntries(ResumeClaims claims) {
        context.metrics().resumes.increment();
        session.startReading(stream, request.seq(), claims, null);
    }

    private void openWithSnapshot(SharedSnapshot snapshot) {
        openWithSnapshot(snapshot, ResumeClaims.create(snapshot.getSeq(), grant));
    }

    private void openWithSnapshot(SharedSnapshot snapshot, ResumeClaims claims) {
        context.metrics().snapshotsSent.increment();
        session.startReading(stream, snapshot.getSeq(), claims, snapshot);
    }
}
