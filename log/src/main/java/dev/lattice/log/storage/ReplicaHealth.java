package dev.lattice.log.storage;

import org.jspecify.annotations.Nullable;

/**
 * How far a replica can be trusted and used. Each method is one transition, and throws if the state forbids it.
 *
 * <pre>
 * USABLE    -> DAMAGED     markDamaged
 * DAMAGED   -> USABLE      acceptDamage, in a forced recovery or for a repair in place
 * any       -> DISCARDED   discardLog, for a copy or a removal
 * DISCARDED -> USABLE      restoreLog
 *
 * VERIFIED  -> UNVERIFIED  markUnverified, which never improves STALE
 * any       -> STALE       markStale
 * any       -> VERIFIED    markVerified, only while USABLE
 * </pre>
 *
 * @param discardedPosition see {@link ReplicaState#discardedPosition}; it never decreases
 * @param copyCursor where an unfinished copy continues; only while DISCARDED
 * @param resetCount how often this process has replaced the log
 */
record ReplicaHealth(
        Verification verification,
        Contents contents,
        LogPosition discardedPosition,
        @Nullable CopyCursor copyCursor,
        long resetCount) {

    /** The condition of the replica's log and stored state. */
    enum Contents {
        USABLE,
        /** Out of service. The data stays until a replacement begins to arrive. */
        DAMAGED,
        /** The log is dropped, and the store is being filled or emptied. */
        DISCARDED
    }

    static ReplicaHealth recoverFrom(ReplicaState state, @Nullable CopyCursor copyCursor) {
        Contents contents =
                copyCursor != null ? Contents.DISCARDED : state.needsCopy() ? Contents.DAMAGED : Contents.USABLE;
        return new ReplicaHealth(state.verification(), contents, state.discardedPosition(), copyCursor, 0);
    }

    boolean needsCopy() {
        return contents != Contents.USABLE;
    }

    ReplicaHealth markVerified() {
        requireContents(Contents.USABLE, "verify");
        return withVerification(Verification.VERIFIED);
    }

    ReplicaHealth markUnverified() {
        return verification == Verification.VERIFIED ? withVerification(Verification.UNVERIFIED) : this;
    }

    ReplicaHealth markStale() {
        return withVerification(Verification.STALE);
    }

    ReplicaHealth markDamaged() {
        return contents == Contents.USABLE ? withContents(Contents.DAMAGED) : this;
    }

    ReplicaHealth acceptDamage() {
        requireContents(Contents.DAMAGED, "accept the damage of");
        return withContents(Contents.USABLE);
    }

    ReplicaHealth discardLog(LogPosition lastPosition) {
        return new ReplicaHealth(verification, Contents.DISCARDED, discardedPosition, null, resetCount + 1)
                .recordLoss(lastPosition);
    }

    /** Records that the entries through {@code lastPosition}, which the replica may have acknowledged, are gone. */
    ReplicaHealth recordLoss(LogPosition lastPosition) {
        return lastPosition.isAfter(discardedPosition)
                ? new ReplicaHealth(verification, contents, lastPosition, copyCursor, resetCount)
                : this;
    }

    ReplicaHealth advanceCopy(CopyCursor cursor) {
        requireContents(Contents.DISCARDED, "copy into");
        return new ReplicaHealth(verification, contents, discardedPosition, cursor, resetCount);
    }

    ReplicaHealth restoreLog() {
        requireContents(Contents.DISCARDED, "restore the log of");
        return new ReplicaHealth(verification, Contents.USABLE, discardedPosition, null, resetCount + 1);
    }

    private ReplicaHealth withVerification(Verification newVerification) {
        return new ReplicaHealth(newVerification, contents, discardedPosition, copyCursor, resetCount);
    }

    private ReplicaHealth withContents(Contents newContents) {
        return new ReplicaHealth(verification, newContents, discardedPosition, copyCursor, resetCount);
    }

    private void requireContents(Contents expected, String operation) {
        if (contents != expected) {
            throw new IllegalStateException(
                    "Cannot %s a replica with health=%s: expected contents=%s".formatted(operation, this, expected));
        }
    }
}
