package dev.lattice.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.MarkChanges;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the conflicts of one document from its log, by the rule of docs/conflicts.md. It has no I/O, clock or thread of its own, and
 * one thread at a time may use it. No declaration makes it throw.
 */
public final class ConflictDetector {
    /** The {@code clientId} of the entries that {@link #createRepair} asks for must start with this. */
    public static final String REPAIR_CLIENT_PREFIX = "repair:";

    private long seq;

    private ConflictDetector(long seq) {
        this.seq = seq;
    }

    /** Returns a detector at version {@code seq}, in which nothing is disputed. */
    public static ConflictDetector create(EditLog log, long seq) {
        return new ConflictDetector(seq);
    }

    /** Returns a detector at the version of {@code checkpoint}. It reads that version, and no entry. */
    public static ConflictDetector restore(EditLog log, byte[] checkpoint) {
        throw new UnsupportedOperationException();
    }

    /** Returns the last entry that was checked. */
    public long getSeq() {
        return seq;
    }

    /** Checks the entries through {@code lastSeq}. It replays earlier ones, within a limit, if a declaration names their versions. */
    public void advanceTo(EditLog log, long lastSeq) {
        seq = lastSeq;
    }

    /** Returns the conflicts of version {@link #getSeq}, in order. */
    public List<OpenConflict> listConflicts() {
        return List.of();
    }

    /** Returns how the list differs from what the previous results imply, or null. The first call compares with the checkpoint. */
    public @Nullable MarkChanges pollChanges() {
        return null;
    }

    /**
     * Disputes the range of {@code mark}, whose version must not exceed {@link #getSeq}. Its ID is kept unless it joins a conflict,
     * and its wordings last until the passage changes.
     *
     * @param readers the users who may read those wordings without the history permission
     */
    public void addMark(EditLog log, Conflict mark, Set<String> readers) {}

    /** Ends the disputes of a conflict that entries through {@code marksSeq} caused. Returns false if no conflict has that ID. */
    public boolean dismissConflict(long conflictId, long marksSeq) {
        return false;
    }

    /**
     * Returns an edit of version {@link #getSeq} that deletes the second copies of equal restores and choices, or null. The copies
     * are marked until it is logged. Log it with {@code Declaration.createPlain(getSeq(), getSeq(), null)}, transformed like any
     * edit. Each copy is returned once.
     */
    public @Nullable Delta createRepair() {
        return null;
    }

    /** Returns whether any character is disputed, present or not. If none is, {@link #create} can replace a checkpoint. */
    public boolean hasDisputes() {
        return false;
    }

    /** Returns a number that grows whenever a dispute is added or ended, and not when text merely moves. */
    public long getRevision() {
        return 0;
    }

    /** Returns the disputes of version {@link #getSeq}: about 50 bytes for each, and at most 1 MiB of wordings. */
    public byte[] exportCheckpoint() {
        throw new UnsupportedOperationException();
    }

    /** Returns the work so far, in units of about 100 ns. */
    public long getWorkCount() {
        return 0;
    }

    public long estimateHeapBytes() {
        return 0;
    }
}
