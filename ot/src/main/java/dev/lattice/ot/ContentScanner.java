package dev.lattice.ot;

import org.jspecify.annotations.Nullable;

/**
 * Validates and hashes a document's content one component at a time, as {@link Document#fromContent} would. It retains
 * nothing, so the collector never has to copy a large document. Both methods throw {@link InvalidDeltaException}.
 */
public final class ContentScanner {
    /** The checksum of a content, and the lowest schema version that has all its constructs. */
    public record Summary(int checksum, int schemaVersion) {}

    private final char[] block = new char[RopeLeaf.MAX_LENGTH];
    private @Nullable Component previous;
    private long length;
    private long formatBytes;
    private int checksum;
    private int schemaVersion = Schema.INITIAL_VERSION;

    public void addComponent(Component insert) {
        if (!insert.isInsert() || (previous != null && previous.attributes().equals(insert.attributes()))) {
            throw InvalidDeltaException.createInvalidDelta(
                    "Content must have only inserts in canonical form, but does not at index=" + length);
        }
        Schema.validateInsert(insert);
        for (int start = 0; start < insert.length(); start += block.length) {
            int blockLength = Math.min(block.length, insert.length() - start);
            insert.text().getChars(start, start + blockLength, block, 0);
            checksum = Checksums.appendRun(checksum, block, 0, blockLength, insert.attributes());
        }
        previous = insert;
        schemaVersion = Math.max(schemaVersion, insert.attributes().getSchemaVersion());
        length += insert.length();
        formatBytes += insert.attributes().getFormatBytes();
    }

    /** Checks the content as a whole, and returns its summary. */
    public Summary finishContent() {
        Schema.requireContentLimits(length, formatBytes);
        Schema.requireFinalNewline(previous == null ? "" : previous.text());
        return new Summary(checksum, schemaVersion);
    }
}
