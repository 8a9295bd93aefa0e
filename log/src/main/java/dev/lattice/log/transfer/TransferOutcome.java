package dev.lattice.log.transfer;

/** How a transfer ended. */
public enum TransferOutcome {
    COMPLETED,
    /** Entries cannot repair the replica. */
    COPY_REQUIRED,
    /** The source contradicts committed entries of the replica. */
    DIVERGED,
    FAILED
}
