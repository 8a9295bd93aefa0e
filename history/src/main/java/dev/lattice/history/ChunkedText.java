package dev.lattice.history;

import dev.lattice.ot.Document;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.ot.WordBoundaries;
import java.util.BitSet;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** A document's text with indexing in constant time, in strings that are small enough to allocate without delaying a safepoint. */
final class ChunkedText implements CharSequence {
    private static final int CHUNK_BITS = 15;
    private static final int CHUNK_LENGTH = 1 << CHUNK_BITS;

    private final String[] chunks;
    private final int length;
    private final BitSet deletionEdges = new BitSet(0);

    ChunkedText(Document content) {
        this(content.getLength(), content::getText);
        var scan = new Object() {
            int index;
            boolean isDeleted;
        };
        content.visitFormats((attributes, runLength) -> {
            if (SuggestionMark.isDeleted(attributes) != scan.isDeleted) {
                deletionEdges.set(scan.index);
                scan.isDeleted = !scan.isDeleted;
            }
            scan.index += runLength;
        });
    }

    ChunkedText(String text) {
        this(text.length(), text::substring);
    }

    private ChunkedText(int length, BiFunction<Integer, Integer, String> readRange) {
        this.length = length;
        chunks = IntStream.iterate(0, start -> start < length, start -> start + CHUNK_LENGTH)
                .mapToObj(start -> readRange.apply(start, Math.min(length, start + CHUNK_LENGTH)))
                .toArray(String[]::new);
    }

    /** Returns whether a word starts or ends at {@code index}. A suggested deletion is no part of the word that replaces it. */
    boolean isWordBoundary(int index) {
        return WordBoundaries.isBoundary(this, index) || deletionEdges.get(index);
    }

    @Override
    public int length() {
        return length;
    }

    @Override
    public char charAt(int index) {
        return chunks[index >> CHUNK_BITS].charAt(index & (CHUNK_LENGTH - 1));
    }

    @Override
    public String subSequence(int start, int end) {
        int offset = start & (CHUNK_LENGTH - 1);
        if (start < end && offset + end - start <= CHUNK_LENGTH) {
            return chunks[start >> CHUNK_BITS].substring(offset, offset + end - start);
        }
        var text = new StringBuilder(end - start);
        for (int index = start; index < end; index = start + text.length()) {
            text.append(subSequence(index, Math.min(end, (index | (CHUNK_LENGTH - 1)) + 1)));
        }
        return text.toString();
    }

    @Override
    public String toString() {
        return subSequence(0, length);
    }
}
