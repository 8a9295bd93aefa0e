package dev.lattice.gateway.stream;

import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.auth.UserQuotas;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.routing.Subscription;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Forwards one connection's edits to the owner, or asks for a resend if the user's quota or the link is exhausted. */
final class EditForwarder {
    private static final int OVERLOAD_RETRY_MILLIS = 100;

    /** An upload that the owner has not refused. {@code latestAttempt} is that of the client's last resend. */
    private record ForwardedUpload(long uploadId, long clientSeq, long forwardedAttempt, long latestAttempt) {}

    private final StreamContext context;
    private final ClientSession session;
    private final Subscription subscription;
    private final UserQuotas.Quota quota;
    private final String user;
    private final String clientId;

    private Originals emptyOriginals = Originals.NONE;
    /** The last attempt whose first edit carried the user's name. The owner logs no later edit without that one. */
    private long namedAttempt = -1;

    /** The name that was sent in {@link #namedAttempt}. A renewed token may have another. */
    private String sentName = "";

    private long refusedAttempt = -1;
    private long refusedUntilNanos;
    private @Nullable ForwardedUpload forwardedUpload;

    EditForwarder(
            StreamContext context,
            ClientSession session,
            Subscription subscription,
            UserQuotas.Quota quota,
            String user,
            String clientId) {
        this.context = context;
        this.session = session;
        this.subscription = subscription;
        this.quota = quota;
        this.user = user;
        this.clientId = clientId;
    }

    /** Stores {@code part}, reports the progress, and forwards the edit if {@code part} ends it. */
    void addPart(String documentId, ClientMessage.SubmitPart part, long nowNanos) {
        if (isReadOnly()) {
            forwardClosure(part.submit(), nowNanos);
            return;
        }
        requireValidSize(part.totalBytes(), part.submit());
        UploadStore.Progress progress =
                context.uploads().addPart(new UploadStore.Key(documentId, user, clientId), part, nowNanos);
        byte[] delta = progress.delta();
        if (!progress.hasAdvanced() || part.submit().delta().length < Limits.PART_BYTES) {
            // Bandwidth limits the rate of full parts only.
            quota.chargePing();
        }
        session.sendControl(new ServerMessage.Uploaded(part.uploadId(), progress.byteCount()).toBytes());
        if (delta == null) {
            return;
        }
        ClientMessage.Submit submit = part.submit();
        if (forwardedUpload != null
                && forwardedUpload.uploadId() == part.uploadId()
                && forwardedUpload.clientSeq() == submit.clientSeq()) {
            // The link loses an edit only before a RESET, so another copy would only delay other documents.
            forwardedUpload = new ForwardedUpload(
                    part.uploadId(), submit.clientSeq(), forwardedUpload.forwardedAttempt(), submit.attempt());
        } else if (tryForwardEdit(submit.withDelta(delta), nowNanos)) {
            forwardedUpload =
                    new ForwardedUpload(part.uploadId(), submit.clientSeq(), submit.attempt(), submit.attempt());
        }
    }

    /** Relays the owner's request. That for an upload also answers the resends that were not forwarded. */
    void handleResend(OwnerMessage.Resend resend) {
        long attempt = resend.attempt();
        if (forwardedUpload != null && forwardedUpload.forwardedAttempt() == attempt) {
            attempt = forwardedUpload.latestAttempt();
            forwardedUpload = null;
        }
        session.sendControl(
                new ServerMessage.Resend(attempt, resend.minBaseSeq(), resend.retryAfterMillis()).toBytes());
    }

    void handleRejected(OwnerMessage.Rejected rejected) {
        session.sendControl(new ServerMessage.Rejected(
                        (isReadOnly() ? ErrorCode.FORBIDDEN : rejected.code()).getWireName(),
                        isReadOnly()
                                ? "The token's role has changed to "
                                        + session.getGrant().role().getWireName()
                                : rejected.message(),
                        rejected.clientId(),
                        rejected.lastClientSeq(),
                        rejected.lastSeq())
                .toBytes());
    }

    /** The owner or the link to it has changed, so forwarded edits may be lost. */
    void handleReset() {
        forwardedUpload = null;
    }

    /** Throws a {@link RefusalException} if {@code submit} is too large. */
    void forwardEdit(ClientMessage.Submit submit, long nowNanos) {
        if (isReadOnly()) {
            forwardClosure(submit, nowNanos);
        } else {
            tryForwardEdit(submit, nowNanos);
        }
    }

    /** For {@code baseSeq} 0 the owner closes the client, unless the log has that edit. No delayed copy applies afterwards. */
    private void forwardClosure(ClientMessage.Submit submit, long nowNanos) {
        tryForwardEdit(new ClientMessage.Submit(submit.clientSeq(), 0, submit.attempt(), new byte[0]), nowNanos);
    }

    private boolean isReadOnly() {
        Role role = session.getGrant().role();
        // An owner of an earlier release would not limit a suggester.
        return !role.canEdit()
                || (role == Role.SUGGESTER && !context.clusterLevel().isEnabled(Feature.SCHEMA_2));
    }

    /** Returns false if the client must resend. */
    private boolean tryForwardEdit(ClientMessage.Submit submit, long nowNanos) {
        requireValidSize(submit.delta().length, submit);
        if (submit.attempt() == refusedAttempt && nowNanos < refusedUntilNanos) {
            // These edits follow a refused one, so the owner could not accept them either.
            return false;
        }
        int retryAfterMillis = quota.chargeEdit(submit.delta().length);
        if (retryAfterMillis > 0) {
            requestResend(submit, ErrorCode.RATE_LIMITED, retryAfterMillis, nowNanos);
        } else if (submitEdit(submit)) {
            namedAttempt = submit.attempt();
            sentName = session.getGrant().name();
            context.metrics().submits.increment();
            session.prepareLatency().recordSubmit(submit.clientSeq(), nowNanos);
            return true;
        } else {
            int jitterMillis = context.loop().getRandom().nextInt(OVERLOAD_RETRY_MILLIS);
            requestResend(submit, ErrorCode.OVERLOADED, OVERLOAD_RETRY_MILLIS + jitterMillis, nowNanos);
        }
        return false;
    }

    void handleClose() {
        subscription.reportDisconnect(session.getConnectionId());
    }

    private boolean submitEdit(ClientMessage.Submit submit) {
        String authorName = submit.attempt() == namedAttempt
                        && sentName.equals(session.getGrant().name())
                ? ""
                : session.getGrant().getAuthorName();
        byte[] bytes = submit.delta();
        int declarationStart = bytes.length - submit.declarationBytes();
        int originalsStart = declarationStart - submit.originalsBytes();
        return subscription.submitEdit(
                session.getConnectionId(),
                user,
                clientId,
                originalsStart == bytes.length ? submit : submit.withDelta(Arrays.copyOf(bytes, originalsStart)),
                submit.originalsBytes() > 0
                        ? new Originals(
                                Arrays.copyOfRange(bytes, originalsStart, declarationStart),
                                session.getAccess().findReadableVersions())
                        : getEmptyOriginals(),
                authorName,
                submit.declarationBytes() > 0 && context.clusterLevel().isEnabled(Feature.DECLARATIONS)
                        ? Arrays.copyOfRange(bytes, declarationStart, bytes.length)
                        : GatewayMessage.Submit.NO_DECLARATION,
                session.getGrant().role() == Role.SUGGESTER);
    }

    /** A version that the user could read on this connection is no secret later. */
    private Originals getEmptyOriginals() {
        if (emptyOriginals == Originals.NONE) {
            emptyOriginals =
                    new Originals(Originals.NONE.encoded(), session.getAccess().findReadableVersions());
        }
        return emptyOriginals;
    }

    private static void requireValidSize(int totalBytes, ClientMessage.Submit submit) {
        int originalsBytes = submit.originalsBytes();
        if (originalsBytes > Math.min(totalBytes, Limits.MAX_ORIGINALS_BYTES)) {
            throw new MalformedDataException("originalsBytes=%d exceeds totalBytes=%d or the limit of %d"
                    .formatted(originalsBytes, totalBytes, Limits.MAX_ORIGINALS_BYTES));
        }
        int declarationBytes = submit.declarationBytes();
        if (declarationBytes > Math.min(totalBytes - originalsBytes, Limits.MAX_DECLARATION_BYTES)) {
            throw new MalformedDataException(
                    "declarationBytes=%d exceeds the remainder of totalBytes=%d or the limit of %d"
                            .formatted(declarationBytes, totalBytes, Limits.MAX_DECLARATION_BYTES));
        }
        int deltaBytes = totalBytes - originalsBytes - declarationBytes;
        if (deltaBytes > Limits.MAX_EDIT_BYTES) {
            throw new RefusalException(
                    ErrorCode.EDIT_TOO_LARGE,
                    "The delta has " + deltaBytes + " bytes; the limit is " + Limits.MAX_EDIT_BYTES);
        }
    }

    private void requestResend(ClientMessage.Submit submit, ErrorCode reason, int retryAfterMillis, long nowNanos) {
        context.metrics().countRefusal(reason);
        refusedAttempt = submit.attempt();
        refusedUntilNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(retryAfterMillis);
        session.sendControl(new ServerMessage.Resend(submit.attempt(), 0, retryAfterMillis).toBytes());
    }
}
