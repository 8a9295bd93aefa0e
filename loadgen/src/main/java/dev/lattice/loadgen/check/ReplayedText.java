package dev.lattice.loadgen.check;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import java.util.ArrayList;
import java.util.List;

/** The plain text that a log produces. It shares no code with the documents of the servers and clients. */
final class ReplayedText {
    private static final int CHUNK_LENGTH = 4096;

    private final List<StringBuilder> chunks = new ArrayList<>(List.of(new StringBuilder()));

    /** Applies {@code delta}, and returns the text that it deletes. Throws IndexOutOfBoundsException if it is too long. */
    String applyDelta(Delta delta) {
        var deletedText = new StringBuilder();
        int chunkIndex = 0;
        int offset = 0;
        for (Component component : delta.getComponents()) {
            if (component.isInsert()) {
                chunks.get(chunkIndex).insert(offset, component.text());
                offset += component.length();
                while (chunks.get(chunkIndex).length() > 2 * CHUNK_LENGTH) {
                    StringBuilder chunk = chunks.get(chunkIndex);
                    int splitIndex = chunk.length() - CHUNK_LENGTH;
                    chunks.add(chunkIndex + 1, new StringBuilder(chunk.substring(splitIndex)));
                    chunk.setLength(splitIndex);
                }
            }
            int remaining = component.isInsert() ? 0 : component.length();
            while (remaining > 0 || offset > chunks.get(chunkIndex).length()) {
                StringBuilder chunk = chunks.get(chunkIndex);
                if (offset >= chunk.length()) {
                    offset -= chunk.length();
                    chunkIndex++;
                    continue;
                }
                int count = Math.min(remaining, chunk.length() - offset);
                remaining -= count;
                if (component.isDelete()) {
                    deletedText.append(chunk, offset, offset + count);
                    chunk.delete(offset, offset + count);
                } else {
                    offset += count;
                }
            }
        }
        return deletedText.isEmpty() ? "" : deletedText.toString();
    }

    String getText() {
        return String.join("", chunks);
    }
}
