package dev.lattice.ot;

/**
 * An edit that its client has not yet seen acknowledged.
 *
 * @param seq the number under which the edit is, or will be, logged
 * @param continuation whether its inserts precede logged inserts at the same index
 */
public record PendingEdit(long seq, Delta delta, boolean continuation) {
    PendingEdit withDelta(Delta newDelta) {
        return new PendingEdit(seq, newDelta, continuation);
    }
}
