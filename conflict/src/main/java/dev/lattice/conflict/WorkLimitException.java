package dev.lattice.conflict;

/** A {@link ConflictDetector} has reached the work limit of one call, and has released its window. The caller may repeat the call. */
public final class WorkLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String user;

    WorkLimitException(String user) {
        super("The check of an entry of user=" + user + " has reached the work limit", null, false, false);
        this.user = user;
    }

    /** Returns the author of the entry whose check was interrupted. */
    public String getUser() {
        return user;
    }
}
