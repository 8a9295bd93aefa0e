package dev.lattice.runtime;

import org.jspecify.annotations.Nullable;

/** The process cannot continue, and its next start repairs the cause. Nothing catches this, so the process exits. */
public final class RestartRequiredException extends IllegalStateException {
    private static final long serialVersionUID = 1L;

    public RestartRequiredException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
