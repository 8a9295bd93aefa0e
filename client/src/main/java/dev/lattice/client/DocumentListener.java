package dev.lattice.client;

import dev.lattice.ot.Delta;

/** The events of a {@link DocumentClient}, on its event loop. A listener may call the client, and must not throw. */
public interface DocumentListener {
    /** The copy was replaced by the content at {@code seq}: on the first open, or after a very long absence. */
    default void onSnapshot(long seq, Delta content) {}

    /** A part of a snapshot or of a large page of entries has arrived. */
    default void onDownloadProgress(int receivedBytes, int totalBytes) {}

    /** The next entry of the log was applied. An own entry is the acknowledgement of its {@code clientSeq}. */
    default void onEntry(ReceivedEntry entry) {}

    /** The client has applied everything that the gateway had when this connection opened. */
    default void onCurrent() {}

    /** A connection or a connection attempt failed. The client retries by itself. */
    default void onConnectionFailure(String cause) {}

    default void onStatusChange(ClientStatus status) {}

    default void onRejection(Rejection rejection) {}

    /** The client stopped. {@link DocumentClient#getPendingEdits} returns what may be unsaved. */
    default void onError(ClientException error) {}

    /** A participant joined, left or moved its selection other than by editing. */
    default void onPresenceChange() {}

    /** @deprecated never called, because the client adds no edits of its own */
    @Deprecated
    default void onEmptyEdit(long clientSeq) {}
}
