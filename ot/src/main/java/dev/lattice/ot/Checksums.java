package dev.lattice.ot;

/** The arithmetic of the document checksum, a polynomial hash modulo 2^32. See docs/integrators/protocol.md. */
final class Checksums {
    static final int MULTIPLIER = 0x01000193;

    private static final int FNV_OFFSET_BASIS = 0x811C9DC5;

    private static final int MULTIPLIER_2 = concatenate(1, 0, 2);
    private static final int MULTIPLIER_3 = concatenate(1, 0, 3);
    private static final int MULTIPLIER_4 = concatenate(1, 0, 4);

    private Checksums() {}

    /** Returns {@code checksum} extended by the units from {@code start} to before {@code end}, which have {@code attributes}. */
    static int appendRun(int checksum, char[] units, int start, int end, Attributes attributes) {
        int attributeTerm = attributes.getChecksum();
        int result = checksum;
        int index = start;
        for (; index < end - 3; index += 4) {
            result = appendFourUnits(
                    result, units[index], units[index + 1], units[index + 2], units[index + 3], attributeTerm);
        }
        for (; index < end; index++) {
            result = appendUnit(result, units[index], attributeTerm);
        }
        return result;
    }

    static int appendUnit(int checksum, int unit, int attributeTerm) {
        return checksum * MULTIPLIER + unit + attributeTerm;
    }

    /** Leaves one multiplication, not four, in the chain of operations that depend on {@code checksum}. */
    static int appendFourUnits(int checksum, int first, int second, int third, int fourth, int attributeTerm) {
        return checksum * MULTIPLIER_4
                + (first * MULTIPLIER_3
                        + second * MULTIPLIER_2
                        + third * MULTIPLIER
                        + fourth
                        + attributeTerm * (MULTIPLIER_3 + MULTIPLIER_2 + MULTIPLIER + 1));
    }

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
