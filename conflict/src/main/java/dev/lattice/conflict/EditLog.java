package dev.lattice.conflict;

import dev.lattice.ot.Document;
import java.util.function.Consumer;

/** The committed log of one document. Its methods may block or throw; a detector that has seen one throw must be discarded. */
public interface EditLog {
    /** Returns version {@code seq}, which the caller may change. */
    Document readContent(long seq);

    /** Returns the earliest version that {@link #readContent} builds without storage, or {@code Long.MAX_VALUE}. */
    default long getOldestCachedSeq() {
        return Long.MAX_VALUE;
    }

    /** Visits the entries in {@code (afterSeq, lastSeq]} in order. {@code afterSeq} is at least 1. */
    void visitEdits(long afterSeq, long lastSeq, Consumer<LoggedEdit> visitor);
}
