package dev.lattice.loadgen.check;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Non-cryptographic 64-bit digests that add up. A sum over a range of the log is the difference of two prefix sums, and
 * the sums of several generators merge, so a client records its whole history in constant space.
 */
public final class Digests {
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Digests() {}

    /** Includes {@code seq}, so that the sum over a stream changes when two entries swap places. */
    static long digestEntry(long seq, ByteReader encodedEntry) {
        return digestBytes(mix(seq), encodedEntry);
    }

    static long digestAuthor(long seq, String user) {
        return mix(mix(seq) + user.hashCode());
    }

    /** Digests the characters and attributes of a document, in order. */
    public static long digestContent(Delta content) {
        return digestBytes(0, new ByteReader(DeltaCodec.encode(content)));
    }

    private static long digestBytes(long seed, ByteReader reader) {
        byte[] bytes = reader.getBuffer();
        int index = reader.getPosition();
        int endIndex = index + reader.getRemainingBytes();
        long digest = seed + reader.getRemainingBytes();
        for (; index + Long.BYTES <= endIndex; index += Long.BYTES) {
            digest = mix(digest + (long) LONG_VIEW.get(bytes, index));
        }
        long tail = 0;
        for (; index < endIndex; index++) {
            tail = tail << 8 | (bytes[index] & 0xFF);
        }
        return mix(digest + tail);
    }

    /** The SplitMix64 output function. */
    private static long mix(long input) {
        long value = input + 0x9E3779B97F4A7C15L;
        value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
        return value ^ (value >>> 31);
    }
}
