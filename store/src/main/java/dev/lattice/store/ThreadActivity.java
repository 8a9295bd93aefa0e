package dev.lattice.store;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * When a thread was written, in the document's versions. Release 0.5.0 sets no field, which leaves it 0.
 *
 * <p>The fields are stored among the thread's change IDs, with tags in bits that no ID has. Release 0.5.0 keeps those, whereas its
 * replicas would drop appended fields. See journal/thread-activity.md.
 *
 * @param createdSeq the current version when the thread was started
 * @param commentedSeq the current version when it last got a comment or was shared
 * @param sharerHash identifies the user who shared it, or is 0
 */
public record ThreadActivity(long createdSeq, long commentedSeq, long sharerHash) {
    private static final int VALUE_BITS = 60;
    private static final long VALUE_MASK = (1L << VALUE_BITS) - 1;
    private static final long CREATED_TAG = 1L << VALUE_BITS;
    private static final long COMMENTED_TAG = 2L << VALUE_BITS;
    private static final long SHARER_TAG = 3L << VALUE_BITS;

    public ThreadActivity withCommentedSeq(long seq) {
        return new ThreadActivity(createdSeq, seq, sharerHash);
    }

    public ThreadActivity withSharer(String user) {
        return new ThreadActivity(createdSeq, commentedSeq, hashUser(user));
    }

    public boolean isSharedBy(String user) {
        return sharerHash != 0 && sharerHash == hashUser(user);
    }

    static boolean isTagged(long value) {
        return value > VALUE_MASK;
    }

    static ThreadActivity decodeValues(List<Long> values) {
        return new ThreadActivity(
                findValue(values, CREATED_TAG), findValue(values, COMMENTED_TAG), findValue(values, SHARER_TAG));
    }

    Stream<Long> encodeValues() {
        return Stream.of(CREATED_TAG | createdSeq, COMMENTED_TAG | commentedSeq, SHARER_TAG | sharerHash)
                .filter(value -> (value & VALUE_MASK) != 0);
    }

    private static long findValue(List<Long> values, long tag) {
        for (long value : values) {
            if ((value & ~VALUE_MASK) == tag) {
                return value & VALUE_MASK;
            }
        }
        return 0;
    }

    private static long hashUser(String user) {
        return UUID.nameUUIDFromBytes(user.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits() & VALUE_MASK;
    }
}
