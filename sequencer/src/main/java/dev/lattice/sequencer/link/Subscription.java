package dev.lattice.sequencer.link;

import dev.lattice.ot.Schema;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One gateway link's cursor into a document's log. */
final class Subscription {
    final LiveSession session;
    final int id;

    /** Null until the subscription is accepted. */
    @Nullable
    Topic topic;

    /** The last entry that was sent, or skipped for the gateway to read. */
    long sentSeq;

    long checksumSeq;
    int schemaVersion = Schema.INITIAL_VERSION;
    boolean freezeSent;

    /** Whether the gateway has missed a change of the conflicts, so that its clients must list them. */
    boolean missedConflicts;

    /** The sides of which the gateway has missed a change of the comments. */
    final Set<String> missedCommentSides = new LinkedHashSet<>(0);

    /** Whether the gateway has missed a change of the participants, so that it needs their list. */
    boolean missedPresence;

    /** By connection ID, what to run if a connection closes while its edit is being rebased. */
    final Map<Long, Runnable> disconnectHandlers = new HashMap<>(0);

    Subscription(LiveSession session, int id) {
        this.session = session;
        this.id = id;
    }
}
