package dev.lattice.protocol;

import java.util.regex.Pattern;

/** Limits on what clients send. The limits on text length are in the schema. */
public final class Limits {
    /** The largest encoded delta of an edit. */
    public static final int MAX_EDIT_BYTES = 16 << 20;

    /** The most that one edit may carry of {@link Originals}. */
    public static final int MAX_ORIGINALS_BYTES = 4 << 20;

    /** The largest encoded declaration of an edit. */
    public static final int MAX_DECLARATION_BYTES = 4 << 20;

    /** The largest encoded content of a new document. */
    public static final int MAX_CONTENT_BYTES = 56 << 20;

    /**
     * The size of the parts in which edits and snapshots travel between a client and its gateway. It is the size of a TLS
     * record, of which a receiver sees nothing until it is complete.
     */
    public static final int PART_BYTES = 16 << 10;

    public static final int MAX_USER_LENGTH = 256;

    /**
     * An edit up to this size is <em>small</em>: typing, or a short paste. Its cost counts as constant, so it is not
     * accounted for by itself, its latency measures its owner's health, and resending it is cheap.
     */
    public static final int MAX_SMALL_EDIT_BYTES = 1 << 10;

    private static final Pattern DOCUMENT_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.:-]{0,127}");
    private static final Pattern CLIENT_ID = Pattern.compile("[A-Za-z0-9_.:-]{1,64}");

    private static final Pattern REPAIR_CLIENT_ID = Pattern.compile("repair:[0-9]+");

    private Limits() {}

    public static boolean isValidDocumentId(String documentId) {
        return DOCUMENT_ID.matcher(documentId).matches();
    }

    public static boolean isValidClientId(String clientId) {
        return CLIENT_ID.matcher(clientId).matches();
    }

    /** Returns whether only the servers may use {@code clientId}. */
    public static boolean isReservedClientId(String clientId) {
        return RestoreClientId.isRestore(clientId) || isRepairClientId(clientId);
    }

    /** Returns whether {@code clientId} is that of an entry with which the owner deletes a second copy. */
    public static boolean isRepairClientId(String clientId) {
        // The prefix spares the check of each keystroke a matcher.
        return clientId.startsWith("repair:")
                && REPAIR_CLIENT_ID.matcher(clientId).matches();
    }

    /** Returns whether {@code text} has 1 to {@code maxLength} units, and neither a control character nor a lone surrogate. */
    public static boolean isValidName(String text, int maxLength) {
        // UTF-8 encodes every lone surrogate as '?', which would give different users one identity.
        return !text.isEmpty()
                && text.length() <= maxLength
                && text.codePoints()
                        .noneMatch(point ->
                                Character.isISOControl(point) || Character.getType(point) == Character.SURROGATE);
    }
}
