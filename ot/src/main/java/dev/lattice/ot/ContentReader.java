package dev.lattice.ot;

/** Reads ranges of a content. */
public interface ContentReader {
    int getLength();

    /** Returns the range as inserts. */
    Delta getSlice(int startIndex, int endIndex);
}
