package dev.lattice.history;

/** A range of the earlier text, and the range of the later text that takes its position. Ends are exclusive. */
record Hunk(int earlierStart, int earlierEnd, int laterStart, int laterEnd) {
    /** With its slots in lists. */
    static final int HEAP_BYTES = 48;

    int getEarlierLength() {
        return earlierEnd - earlierStart;
    }

    int getLaterLength() {
        return laterEnd - laterStart;
    }

    boolean isReplacement() {
        return getEarlierLength() > 0 && getLaterLength() > 0;
    }

    Hunk shiftBy(int offset) {
        return new Hunk(earlierStart + offset, earlierEnd + offset, laterStart + offset, laterEnd + offset);
    }

    Hunk extendThrough(Hunk last) {
        return new Hunk(earlierStart, last.earlierEnd, laterStart, last.laterEnd);
    }
}
