package dev.lattice.log.transfer;

import dev.lattice.log.storage.Replica;
import java.util.function.Consumer;

/** One step in bringing a replica up to date from a peer. It ends with one call of its callback, unless cancelled. */
abstract class Transfer {

    final Replica replica;
    private final Consumer<TransferOutcome> onFinished;
    private boolean active = true;

    Transfer(Replica replica, Consumer<TransferOutcome> onFinished) {
        this.replica = replica;
        this.onFinished = onFinished;
    }

    abstract void start();

    final void cancel() {
        active = false;
    }

    final void finish(TransferOutcome outcome) {
        active = false;
        onFinished.accept(outcome);
    }

    /** Wraps a continuation, so that it does nothing after a cancellation. */
    final Runnable guardTask(Runnable continuation) {
        return () -> {
            if (active) {
                continuation.run();
            }
        };
    }

    final Consumer<TransferResponse> guardHandler(Consumer<TransferResponse> handler) {
        return response -> {
            if (active) {
                handler.accept(response);
            }
        };
    }
}
