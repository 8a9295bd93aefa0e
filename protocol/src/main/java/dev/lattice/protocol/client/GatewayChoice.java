package dev.lattice.protocol.client;

import dev.lattice.protocol.codec.ByteReader;

/** What a client's {@code OPEN} says about its other gateways. The ordinal is the encoding. */
public enum GatewayChoice {
    /** The client says nothing. It needs {@code MOVE}. */
    UNSTATED,
    /** A degraded gateway should refuse the client. */
    HAS_ALTERNATIVES,
    /** The client has found no other gateway, and slow service is better than none. */
    LAST_RESORT;

    /** Reads a choice from the end of a message. A value from a newer release counts as the highest known one. */
    static GatewayChoice readAppended(ByteReader fields) {
        return fields.hasRemaining() ? values()[Math.min(fields.readVarint32(), LAST_RESORT.ordinal())] : UNSTATED;
    }
}
