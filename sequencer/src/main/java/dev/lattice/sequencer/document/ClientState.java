package dev.lattice.sequencer.document;

import dev.lattice.store.ClientRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an active document knows about one client. */
final class ClientState {
    /** Null while the row is being read. */
    @Nullable
    ClientRecord record;

    /** Soft state, absent after a takeover or an eviction. */
    @Nullable
    Bridge bridge;

    /** The client's submissions that wait for {@link #record} or a rebase, in arrival order. */
    final List<Submission> waitingSubmissions = new ArrayList<>(0);

    /** The {@link DocumentLog#getRecordPosition} from which the stored row equals {@link #record}. */
    long recordPosition;

    long lastUsedAtNanos;
    boolean isRebasing;

    /** The last edit whose rebase was cancelled, or 0. */
    long cancelledClientSeq;
}
