package dev.lattice.protocol.codec;

/** Bytes that do not follow the expected encoding. */
public final class MalformedDataException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public MalformedDataException(String message) {
        super(message);
    }
}
