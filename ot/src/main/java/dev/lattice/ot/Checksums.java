package dev.lattice.ot;

/** The arithmetic of the document checksum, a polynomial hash modulo 2^32. See docs/protocol.md. */
final class Checksums {
    static final int MULTIPLIER = 0x01000193;

    private static final int FNV_OFFSET_BASIS = 0x811C9DC5;

    private Checksums() {}

    static int computeFnv1a(byte[] bytes) {
        int hash = FNV_OFFSET_BASIS;
        for (byte value : bytes) {
            hash = (hash ^ (value & 0xFF)) * MULTIPLIER;
        }
        return hash;
    }

    /** Returns the checksum of two adjacent ranges. */
    static int concatenate(int leftChecksum, int rightChecksum, int rightLength) {
        int shifted = leftChecksum;
        int power = MULTIPLIER;
        for (int exponent = rightLength; exponent != 0; exponent >>>= 1) {
            if ((exponent & 1) != 0) {
                shifted *= power;
            }
            power *= power;
        }
        return shifted + rightChecksum;
    }
}
