package dev.lattice.conflict;

import dev.lattice.ot.Document;
import java.util.function.Predicate;

/** The committed log of one document. Its methods may block or throw; a detector that has seen one throw must be discarded. */
public interface EditLog {
    /** Returns version {@code seq}, which the caller may change. */
    Document readContent(long seq);

    /**
     * Visits the entries in {@code (afterSeq, lastSeq]} in order, until {@code visitor} returns false. {@code afterSeq} is at least 1. The
     * visitor may call this log.
     */
    void visitEdits(long afterSeq, long lastSeq, Predicate<LoggedEdit> visitor);
}
