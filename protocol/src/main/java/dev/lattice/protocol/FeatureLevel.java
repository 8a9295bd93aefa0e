package dev.lattice.protocol;

import dev.lattice.protocol.codec.ByteReader;

/**
 * Feature levels number what nodes and clients understand. A sender uses a {@link Feature} only once the level of its
 * cluster or connection enables it. A receiver always accepts it, because the sender may learn of a level first.
 */
public final class FeatureLevel {
    /** The level of a client or of stored data that names none. */
    public static final int INITIAL = 1;

    /** The lowest level at which the servers of this release run. */
    public static final int LOWEST = 4;

    /** The highest level that this release supports. */
    public static final int HIGHEST = 6;

    private FeatureLevel() {}

    /** Reads a level from the end of a message, where a client of the initial level writes none. */
    public static int readAppended(ByteReader fields) {
        return fields.hasRemaining() ? Math.max(INITIAL, fields.readVarint32()) : INITIAL;
    }
}
