package dev.lattice.client;

/** What a user should be told about a document. */
public enum ClientStatus {
    /** Connected, and every edit is acknowledged. */
    SAVED,
    /** Connected, with unacknowledged edits. */
    SAVING,
    /** Not connected. Edits are kept and sent after the next connection. */
    OFFLINE,
    /** Stopped by a permanent error. The content and the pending edits stay readable. */
    ERROR,
    CLOSED
}
