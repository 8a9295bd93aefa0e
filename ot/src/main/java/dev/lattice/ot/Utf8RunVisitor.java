package dev.lattice.ot;

/** Receives a document's content in order, as maximal runs of equal attributes. */
public interface Utf8RunVisitor {
    /** The range of {@code utf8} is valid only during the call. */
    void visitRun(byte[] utf8, int start, int end, Attributes attributes);
}
