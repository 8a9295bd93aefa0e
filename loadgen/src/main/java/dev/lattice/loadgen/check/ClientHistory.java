package dev.lattice.loadgen.check;

import java.util.List;
import java.util.OptionalLong;

/**
 * What one client received.
 *
 * @param streams one for each snapshot, oldest first
 * @param stayedOpen whether the client had the document open when typing stopped, so that it must be current
 * @param copyDigest of the final content, if the client kept a copy and had no pending edit
 */
public record ClientHistory(String user, List<StreamRecord> streams, boolean stayedOpen, OptionalLong copyDigest) {
    public long getLastSeq() {
        return streams.get(streams.size() - 1).getLastSeq();
    }
}
