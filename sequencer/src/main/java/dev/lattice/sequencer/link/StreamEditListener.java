package dev.lattice.sequencer.link;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.sequencer.document.Submission;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.SequencerMetrics;
import dev.lattice.sequencer.store.ClientRecord;

/** Answers an edit from a live link. Only the stream acknowledges, so an accepted edit or a duplicate gets no answer. */
record StreamEditListener(
        Subscription subscription, DocumentLog document, GatewayMessage.Submit submit, SequencerMetrics metrics)
        implements Submission.Listener {
    /** A client falls this far behind when its document is overloaded, and resending at once would keep it so. */
    private static final int OLD_BASE_RETRY_MILLIS = 50;

    @Override
    public void onAppended(long seq) {}

    @Override
    public void onDuplicate(ClientRecord record) {}

    @Override
    public void onRefused(Submission.Refusal refusal) {
        metrics.recordRefusal(refusal);
        sendResend(refusal == Submission.Refusal.BASE_TOO_OLD ? OLD_BASE_RETRY_MILLIS : 0);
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
        sendResend(failure.retryAfterMillis());
    }

    /** The client's last edit would be a tighter {@code minBaseSeq}, but its number may be uncommitted. */
    private void sendResend(int retryAfterMillis) {
        sendIfSubscribed(new OwnerMessage.Resend(
                subscription.id,
                submit.connectionId(),
                submit.attempt(),
                document.getCommittedSeq(),
                retryAfterMillis));
    }

    private void sendIfSubscribed(OwnerMessage message) {
        if (subscription.session.isCurrent(subscription)) {
            subscription.session.sendMessage(message);
        }
    }
}
