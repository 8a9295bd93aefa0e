package dev.lattice.protocol;

import java.util.regex.Pattern;

/** The {@code clientId} of an edit that restores a version. The owner deduplicates and serializes restores by it. */
public final class RestoreClientId {
    private static final String PREFIX = "restore:";
    private static final Pattern PATTERN = Pattern.compile(PREFIX + "[0-9]+:[0-9]+");

    private RestoreClientId() {}

    public static String createClientId(long seq, long baseSeq) {
        return PREFIX + seq + ":" + baseSeq;
    }

    public static boolean isRestore(String clientId) {
        return clientId.startsWith(PREFIX) && PATTERN.matcher(clientId).matches();
    }
}
