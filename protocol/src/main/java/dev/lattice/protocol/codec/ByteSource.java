package dev.lattice.protocol.codec;

/** An immutable byte sequence that need not be in memory. */
public interface ByteSource {
    int size();

    /** Returns {@code maxBytes} from {@code offset}, or fewer at the end. */
    byte[] copyRange(int offset, int maxBytes);
}
