package dev.lattice.ot;

/** A delta that is malformed, breaks the schema or exceeds a limit. The message never contains document text. */
public final class InvalidDeltaException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** The category of the violation. Each name is also a protocol error code. */
    public enum Reason {
        INVALID_DELTA,
        SCHEMA_VIOLATION,
        EDIT_TOO_LARGE,
        DOCUMENT_TOO_LARGE,
        /** The edit exceeds the role of its user. */
        FORBIDDEN
    }

    private final Reason reason;

    public InvalidDeltaException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public static InvalidDeltaException createInvalidDelta(String message) {
        return new InvalidDeltaException(Reason.INVALID_DELTA, message);
    }

    public static InvalidDeltaException createSchemaViolation(String message) {
        return new InvalidDeltaException(Reason.SCHEMA_VIOLATION, message);
    }

    public Reason getReason() {
        return reason;
    }
}
