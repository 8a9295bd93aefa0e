package dev.lattice.loadgen.measure;

/** What generators count. */
public enum Counter {
    /** Clients that were connected when typing stopped. */
    CONNECTIONS,
    /** Keystrokes scheduled in the measured period. */
    KEYSTROKES,
    /** Acknowledged edits, each of one or more keystrokes, in the measured period. */
    SAVED_EDITS,
    /** Entries applied by a client other than their author in the measured period, timed or not. */
    DELIVERIES,
    /** Lost connections, not counting moves that a gateway announced. */
    DISCONNECTS,
    /** Resumes that the gateway answered with a snapshot. */
    RESUME_SNAPSHOTS,
    /** WebSocket messages in the measured period, by their first protocol message, as the clients see them. */
    RECEIVED_EDIT_MESSAGES,
    RECEIVED_HEARTBEAT_MESSAGES,
    RECEIVED_PRESENCE_MESSAGES,
    RECEIVED_OTHER_MESSAGES,
    SENT_EDIT_MESSAGES,
    SENT_PING_MESSAGES,
    SENT_PRESENCE_MESSAGES,
    SENT_OTHER_MESSAGES,
    VERIFIED_DOCUMENTS,
    VERIFIED_ENTRIES,
    VERIFIED_STREAMS,
    VERIFIED_COPIES,
    VERIFIED_MARKERS,
    /** Documents whose markers were not checked, because they have edits from outside the run. */
    DOCUMENTS_WITH_FOREIGN_EDITS
}
