package dev.lattice.ot;

/**
 * Receives a document's content in order, as non-empty pieces of whole code points. Consecutive pieces with equal
 * attributes belong to one run.
 */
public interface Utf8RunVisitor {
    /** The range of {@code utf8} is valid only during the call. */
    void visitRun(byte[] utf8, int start, int end, Attributes attributes);
}
