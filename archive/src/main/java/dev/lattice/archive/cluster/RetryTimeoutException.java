package dev.lattice.archive.cluster;

/** A task has failed for the whole retry timeout. */
public final class RetryTimeoutException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public RetryTimeoutException(int shard, Exception cause) {
        super("Giving up on shard=" + shard + ". " + cause.getMessage(), cause);
    }
}
