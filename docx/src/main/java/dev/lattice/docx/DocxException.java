package dev.lattice.docx;

import dev.lattice.protocol.ErrorCode;
import java.util.Objects;

/** A file or a content that cannot be converted. The message is for the user. */
public final class DocxException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final ErrorCode code;

    private DocxException(ErrorCode code, String message) {
        super(message);
        this.code = code;
    }

    public static DocxException createInvalid(String message) {
        return new DocxException(ErrorCode.INVALID_DOCX, message);
    }

    public static DocxException createDamaged(String detail) {
        return createInvalid("The file is damaged: " + detail);
    }

    public static void requireAtMost(String name, long value, long limit) {
        if (value > limit) {
            throw new DocxException(
                    ErrorCode.DOCUMENT_TOO_LARGE,
                    "The DOCX file's %s=%d exceeds the limit of %d".formatted(name, value, limit));
        }
    }

    public ErrorCode getCode() {
        return code;
    }

    @Override
    public String getMessage() {
        return Objects.requireNonNull(super.getMessage());
    }
}
