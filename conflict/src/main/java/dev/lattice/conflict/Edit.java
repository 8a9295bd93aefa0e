package dev.lattice.conflict;

import dev.lattice.ot.Delta;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the {@link Window}. */
final class Edit {
    final long seq;
    final Client client;
    final long timeMillis;
    final Delta delta;
    final String insertedText;

    /** The last earlier entry of another client, or the window's base. */
    final long foreignSeq;

    /** Has the IDs of the sources where text returns. */
    IdList inserted = IdList.EMPTY;

    /** The result. It is null for most old entries; see {@link Window#getVersion}. */
    @Nullable
    IdRope version;

    /** The author's screen after the edit. An old entry keeps it only if it {@link #isParty}. */
    @Nullable
    IdRope screen;

    boolean isParty;

    /** The latest declared form. */
    List<Hunk> hunks = List.of();

    Edit(LoggedEdit logged, Client client, long foreignSeq) {
        seq = logged.seq();
        timeMillis = logged.timeMillis();
        delta = logged.delta();
        insertedText = delta.getInsertedText();
        this.client = client;
        this.foreignSeq = foreignSeq;
    }
}
