package dev.lattice.coordination.zookeeper;

/** An operation that was refused or did not complete. The message tells the operator why. */
public final class AdminException extends IllegalStateException {
    private static final long serialVersionUID = 1L;

    public AdminException(String message) {
        super(message);
    }
}
