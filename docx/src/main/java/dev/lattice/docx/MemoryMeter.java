package dev.lattice.docx;

/** Accounts for the memory of an import. It may throw any unchecked exception, which ends the import. */
@FunctionalInterface
public interface MemoryMeter {
    /** Reserves {@code byteCount}, or releases memory if it is negative. */
    void addBytes(long byteCount);

    /** Throws once the caller has left. A loop that reserves no memory calls it instead. */
    default void checkCaller() {
        addBytes(0);
    }
}
