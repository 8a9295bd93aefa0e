package dev.lattice.ot;

import java.util.function.Consumer;

/** Reads ranges of a content. */
public interface ContentReader {
    /** The longest slice that {@link #visitRuns} holds. */
    int MAX_VISITED_LENGTH = 2048;

    int getLength();

    /** Returns the range as inserts. */
    Delta getSlice(int startIndex, int endIndex);

    /** Returns the index of the first newline from {@code startIndex}, in O(log n). A content ends in one. */
    int findNewline(int startIndex);

    /** Visits the runs of the range in constant memory. A run may come in several parts, which can split a surrogate pair. */
    default void visitRuns(int startIndex, int endIndex, Meter meter, Consumer<Component> visitor) {
        for (int index = startIndex; index < endIndex; index += MAX_VISITED_LENGTH) {
            meter.addCost(Meter.SEARCH_COST);
            for (Component run : getSlice(index, Math.min(endIndex, index + MAX_VISITED_LENGTH))
                    .getComponents()) {
                meter.addCost(Meter.RUN_COST);
                visitor.accept(run);
            }
        }
    }
}
