package dev.lattice.ot;

/** Reads ranges of a content. */
@FunctionalInterface
public interface ContentReader {
    /** Returns the range as inserts. */
    Delta getSlice(int startIndex, int endIndex);
}
