package dev.lattice.runtime.budget;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import java.util.Objects;

/** Ends a {@link Job} that exceeds its user's share, finds the node full, or has lost its requester. */
public final class BudgetException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int RETRY_MILLIS = 1_000;

    private final ErrorCode code;

    BudgetException(ErrorCode code, String message) {
        // No stack trace: refusals are expected, and frequent under overload.
        super(message, null, false, false);
        this.code = code;
    }

    static BudgetException createCancellation() {
        return new BudgetException(ErrorCode.UNAVAILABLE, "The request was cancelled");
    }

    public Failure toFailure() {
        return new Failure(code, Objects.requireNonNull(getMessage()), RETRY_MILLIS);
    }
}
