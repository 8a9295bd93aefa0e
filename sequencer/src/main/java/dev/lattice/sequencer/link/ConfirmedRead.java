package dev.lattice.sequencer.link;

import dev.lattice.protocol.link.DocumentResponse;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins a read and a concurrent confirmation of the epoch. It responds once, after both have ended. */
final class ConfirmedRead {
    private final Consumer<DocumentResponse> respond;
    private @Nullable DocumentResponse response;
    private int pendingCount = 2;

    ConfirmedRead(Consumer<DocumentResponse> respond) {
        this.respond = respond;
    }

    void handleResult(DocumentResponse result) {
        if (response == null) {
            response = result;
        }
        handleConfirmation();
    }

    void handleConfirmation() {
        if (--pendingCount == 0 && response != null) {
            respond.accept(response);
        }
    }

    /** A failed confirmation replaces the result. */
    void handleFailure(DocumentResponse.Failure failure) {
        response = failure;
        handleConfirmation();
    }
}
