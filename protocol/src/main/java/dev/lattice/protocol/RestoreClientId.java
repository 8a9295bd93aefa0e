package dev.lattice.protocol;

import java.util.Optional;
import java.util.regex.Pattern;

/** The {@code clientId} of an edit that restores a version. The owner deduplicates and serializes restores by it. */
public record RestoreClientId(long seq, long baseSeq) {
    private static final String PREFIX = "restore:";
    private static final Pattern PATTERN = Pattern.compile(PREFIX + "[0-9]{1,18}:[0-9]{1,18}");

    public static String createClientId(long seq, long baseSeq) {
        return PREFIX + seq + ":" + baseSeq;
    }

    public static boolean isRestore(String clientId) {
        return clientId.startsWith(PREFIX) && PATTERN.matcher(clientId).matches();
    }

    /** Through release 0.3.0 any client could choose such an ID, so the numbers need not name versions. */
    public static Optional<RestoreClientId> parseClientId(String clientId) {
        if (!isRestore(clientId)) {
            return Optional.empty();
        }
        String[] fields = clientId.split(":", -1);
        return Optional.of(new RestoreClientId(Long.parseLong(fields[1]), Long.parseLong(fields[2])));
    }
}
