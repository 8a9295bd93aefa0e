package dev.lattice.protocol.cluster;

import org.jspecify.annotations.Nullable;

/**
 * What the active archiver of one destination reports, for operators. Its key is a hash of {@code destination}.
 *
 * @param completeMillis the archive has every entry that was committed before this time
 * @param problem why that time does not advance or objects do not expire, or an empty string
 * @param url {@code destination} with the parameters that open it. Null from release 0.5.0
 */
public record ArchiveStatus(
        String destination,
        long completeMillis,
        long reportedAtMillis,
        String problem,
        @Nullable String url) {}
