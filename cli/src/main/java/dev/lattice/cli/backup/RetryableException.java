package dev.lattice.cli.backup;

/** A failure that a failover, a restart or a short wait may cure. */
final class RetryableException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    RetryableException(String message) {
        super(message);
    }
}
