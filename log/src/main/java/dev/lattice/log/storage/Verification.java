package dev.lattice.log.storage;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.MalformedDataException;

/** Whether a replica is known to hold everything that it has acknowledged. The order is part of the stored format. */
public enum Verification {
    /** It counts toward a quorum. */
    VERIFIED,
    /** The node restarted without proof that its disk is current. */
    UNVERIFIED,
    /** The disk is known to be old, or to have no state for the shard. */
    STALE;

    public static Verification readFrom(ByteReader reader) {
        int code = reader.readByte();
        if (code >= values().length) {
            throw new MalformedDataException("Unknown verification code=" + code);
        }
        return values()[code];
    }
}
