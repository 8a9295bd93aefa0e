package dev.lattice.archive.format;

import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The stored values of one shard.
 *
 * @param cursor the archived log when the copy began, all of which the copy reflects
 * @param finishedMillis the copy reflects no entry that was committed after this time
 * @param indexesByStartId the log index at which each range of document IDs was read. Only damaged replicas cause a second range
 * @param valueBytes the size of the values before compression
 * @param headFiles repeat the heads of the documents that were deleted, frozen or held, for a restore to an earlier time
 * @param omissions one line for each document or range of IDs that could not be read
 */
public record ShardCopy(
        int shard,
        ShardCursor cursor,
        long finishedMillis,
        NavigableMap<String, Long> indexesByStartId,
        long documentCount,
        long valueBytes,
        List<ValueFile> files,
        List<ValueFile> headFiles,
        List<String> omissions) {
    /** Returns the index through which the values of every document reflect the log. */
    public long computeMinIndex() {
        return Collections.min(indexesByStartId.values());
    }

    /** Returns the index through which the values of {@code documentId} reflect the log. */
    public long findIndex(String documentId) {
        return Objects.requireNonNull(indexesByStartId.floorEntry(documentId)).getValue();
    }

    public List<ValueFile> listAllFiles() {
        return Stream.concat(files.stream(), headFiles.stream()).toList();
    }
}
