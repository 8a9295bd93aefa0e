package dev.lattice.runtime;

import dev.lattice.protocol.codec.ByteReader;

/** Receives the events of one {@link Link}, never from within a call to the link or the network. */
public interface LinkListener {
    default void onOpen(Link link) {}

    /** {@code frame} is valid only during the call. A {@code MalformedDataException} closes the link with {@link #onClose}. */
    void onFrame(Link link, ByteReader frame);

    /** Bytes have arrived, which may be only a part of a frame. Simulated links deliver whole frames, and do not call this. */
    default void onBytesReceived(Link link) {}

    /** Bytes have arrived that complete no frame. They show that the peer is alive during a large one. */
    default void onReadProgress(Link link) {}

    /** The send buffer, which was full, has room again. */
    default void onWritable(Link link) {}

    /** The connection failed or the peer closed it. Called at most once. */
    void onClose(Link link);
}
