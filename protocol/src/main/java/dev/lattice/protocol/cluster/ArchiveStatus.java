package dev.lattice.protocol.cluster;

/**
 * What the active archiver of one destination reports, for operators. Its key is a hash of {@code destination}.
 *
 * @param completeMillis the archive has every entry that was committed before this time
 * @param problem why that time does not advance, or an empty string
 */
public record ArchiveStatus(String destination, long completeMillis, long reportedAtMillis, String problem) {}
