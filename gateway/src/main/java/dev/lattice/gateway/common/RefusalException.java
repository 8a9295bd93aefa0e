package dev.lattice.gateway.common;

import dev.lattice.docx.DocxException;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.BudgetException;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request that the gateway refuses, with the code and the message that the client receives. */
public final class RefusalException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private static final int DEFAULT_RETRY_AFTER_MILLIS = 250;
    private static final Logger LOGGER = LoggerFactory.getLogger(RefusalException.class);

    private final ErrorCode code;
    private final int retryAfterMillis;

    public RefusalException(ErrorCode code, String message) {
        this(code, message, code.isRetryable() ? DEFAULT_RETRY_AFTER_MILLIS : 0);
    }

    public RefusalException(ErrorCode code, String message, int retryAfterMillis) {
        // No stack trace: refusals are expected, and frequent under overload.
        super(message, null, false, false);
        this.code = code;
        this.retryAfterMillis = retryAfterMillis;
    }

    public RefusalException(DocumentResponse.Failure failure) {
        this(failure.code(), failure.message(), failure.retryAfterMillis());
    }

    /** Returns {@code exception} if it is a refusal. Any other is a defect: it is logged and hidden from the client. */
    public static RefusalException fromException(Throwable exception) {
        if (exception instanceof RefusalException refusal) {
            return refusal;
        }
        if (exception instanceof BudgetException refusal) {
            return new RefusalException(refusal.toFailure());
        }
        if (exception instanceof InvalidDeltaException violation) {
            return fromInvalidDelta(violation);
        }
        if (exception instanceof DocxException refusal) {
            return new RefusalException(refusal.getCode(), refusal.getMessage());
        }
        LOGGER.error("Request failed unexpectedly", exception);
        return new RefusalException(ErrorCode.INTERNAL_ERROR, "The gateway failed to process the request");
    }

    public static RefusalException fromInvalidDelta(InvalidDeltaException exception) {
        return new RefusalException(
                ErrorCode.valueOf(exception.getReason().name()), Objects.requireNonNull(exception.getMessage()));
    }

    public ErrorCode getCode() {
        return code;
    }

    @Override
    public String getMessage() {
        return Objects.requireNonNull(super.getMessage());
    }

    public int getRetryAfterMillis() {
        return retryAfterMillis;
    }
}
