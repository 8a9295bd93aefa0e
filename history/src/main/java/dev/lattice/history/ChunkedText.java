package dev.lattice.history;

import dev.lattice.ot.Document;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** A document's text with indexing in constant time, in strings that are small enough to allocate without delaying a safepoint. */
final class ChunkedText implements CharSequence {
    private static final int CHUNK_BITS = 15;
    private static final int CHUNK_LENGTH = 1 << CHUNK_BITS;

    private final String[] chunks;
    private final int length;

    ChunkedText(Document content) {
        this(content.getLength(), content::getText);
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
