package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.OpenConflict;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request that waits until the entries which are committed at its arrival are checked.
 *
 * @param edit applied once, before the first call of {@code handler}
 * @param needsCommit whether the log must have the conflicts that {@code handler} gets
 */
public record ConflictQuery(
        @Nullable MarkEdit edit, boolean needsCommit, Handler handler, Consumer<Failure> onFailure) {
    ConflictQuery withCommit() {
        return new ConflictQuery(null, true, handler, onFailure);
    }

    /** Receives the conflicts of version {@code seq} on the event loop. */
    public interface Handler {
        /**
         * Returns false to be called again after a round that holds new edits and logs its result.
         *
         * @param isFinal whether the log has this result, no later entry is appended, and no mark waits to be added
         */
        boolean tryAnswer(long seq, List<OpenConflict> conflicts, boolean isFinal);
    }
}
