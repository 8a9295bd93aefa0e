package dev.lattice.sequencer.link;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.sequencer.document.Submission;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.SequencerMetrics;
import dev.lattice.store.ClientRecord;

/** Answers an edit from a live link. Only the stream acknowledges, so an accepted edit or a duplicate gets no answer. */
record StreamEditListener(
        Subscription subscription, DocumentLog document, GatewayMessage.Submit submit, SequencerMetrics metrics)
        implements Submission.Listener {
    /** A client falls this far behind when its document is overloaded, and resending at once would keep it so. */
    private static final int OLD_BASE_RETRY_MILLIS = 50;

    @Override
    public boolean isSuggester() {
        return submit.isSuggester();
    }

    @Override
    public String getAuthorName() {
        return submit.authorName();
    }

    @Override
    public void onRebaseStart(Runnable onDisconnect) {
        metrics.recordRebase();
        subscription.disconnectHandlers.put(submit.connectionId(), onDisconnect);
    }

    @Override
    public void onRebaseEnd() {
        subscription.disconnectHandlers.remove(submit.connectionId());
    }

    @Override
    public void onAppended(long seq) {}

    @Override
    public void onDuplicate(ClientRecord record) {}

    @Override
    public void onRefused(Submission.Refusal refusal) {
        metrics.recordRefusal(refusal);
        if (refusal == Submission.Refusal.MISSING_BRIDGE) {
            // A minBaseSeq that covers the client's last edit spares the resend a bridge.
            document.awaitCommit(() -> sendResend(document.getCommittedSeq(), 0), this::onFailure);
        } else {
            sendResend(
                    document.getCommittedSeq(), refusal == Submission.Refusal.BASE_TOO_OLD ? OLD_BASE_RETRY_MILLIS : 0);
        }
    }

    @Override
    public void onRejected(ClientRecord finalRecord, ClientRecord.Rejection rejection, boolean isCause) {
        metrics.recordRefusal(isCause ? rejection.code() : ErrorCode.CLIENT_CLOSED);
        sendIfSubscribed(new OwnerMessage.Rejected(
                subscription.id,
                submit.connectionId(),
                rejection.code(),
                rejection.message(),
                submit.clientId(),
                finalRecord.lastClientSeq(),
                finalRecord.lastSeq()));
    }

    @Override
    public void onFailure(Failure failure) {
        metrics.recordRefusal(failure.code());
        // A newer base would make the client upload a large edit again, which the gateway still holds.
        boolean isUpload = submit.delta().length > Limits.PART_BYTES;
        sendResend(isUpload ? 0 : document.getCommittedSeq(), failure.retryAfterMillis());
    }

    /** Refuses the edit for now, whatever its base. */
    void requestResend() {
        sendResend(0, 0);
    }

    private void sendResend(long minBaseSeq, int retryAfterMillis) {
        sendIfSubscribed(new OwnerMessage.Resend(
                subscription.id, submit.connectionId(), submit.attempt(), minBaseSeq, retryAfterMillis));
    }

    private void sendIfSubscribed(OwnerMessage message) {
        if (subscription.session.isCurrent(subscription)) {
            subscription.session.sendMessage(message);
        }
    }
}
