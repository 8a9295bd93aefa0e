package dev.lattice.client;

/** A permanent error, with a stable code: an error code of the protocol, or one of the constants here. */
public final class ClientException extends RuntimeException {
    /** The client's copy differs from the stored document. */
    public static final String DIVERGED = "diverged";

    /** The gateway sent something that the protocol does not allow. */
    public static final String PROTOCOL_ERROR = "protocol_error";

    /** The application closed the document. Unacknowledged edits may or may not be saved. */
    public static final String CLOSED = "closed";

    private static final long serialVersionUID = 1L;

    private final String code;

    public ClientException(String code, String message) {
        super(code + ": " + message);
        this.code = code;
    }

    public String getCode() {
        return code;
    }
}
