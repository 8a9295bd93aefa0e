package dev.lattice.gateway.routing;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.List;

/** Receives the events of one {@link Subscription}. */
public interface SubscriptionListener {
    /** An owner accepted the subscription. Entries up to {@code headSeq} may have been missed, and edits dropped. */
    void onSubscribed(long generation, long headSeq);

    /** The owner or its link has failed or is silent. The subscription restores itself. */
    void onInterrupted();

    /** The owner refused or ended the subscription permanently. It is retried only by {@link Subscription#start}. */
    void onRefused(RefusalException refusal);

    /** {@code firstSeq} may skip ahead. */
    void onEntries(long firstSeq, List<byte[]> entries, int replicationMicros);

    void onChecksum(long seq, int checksum);

    /** The document is frozen at the last entry that was announced. */
    void onFrozen();

    void onConflictsChanged(OwnerMessage.ConflictsChanged changed);

    void onCommentsChanged(OwnerMessage.CommentsChanged changed);

    /** The document, or the next entries, need {@code schemaVersion}. */
    void onSchemaRaised(int schemaVersion);

    void onResend(OwnerMessage.Resend resend);

    void onRejected(OwnerMessage.Rejected rejected);

    void onPresence(List<byte[]> participants);

    void onPresenceList(OwnerMessage.PresenceList list);
}
