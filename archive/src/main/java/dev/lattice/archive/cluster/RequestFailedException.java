package dev.lattice.archive.cluster;

import dev.lattice.protocol.ErrorCode;

/** A sequencer's answer that a repeated request to the same sequencer would get too. */
public final class RequestFailedException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    RequestFailedException(String message, ErrorCode code) {
        super(message);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }
}
