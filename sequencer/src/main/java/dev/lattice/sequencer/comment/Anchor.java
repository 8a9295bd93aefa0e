package dev.lattice.sequencer.comment;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.sequencer.comment.Hunks.Hunk;
import java.util.ArrayList;
import java.util.List;

/**
 * The range of one thread in version {@link #seq}. It depends only on the thread's origin and the log, so every owner computes the
 * same one, whatever other threads exist. The rules are under "Comments" in docs/integrators/protocol.md.
 */
final class Anchor implements Encodable {
    /** Each key that deletes at an end of the range adds one. */
    private static final int MAX_DELETION_COUNT = 128;

    final long threadId;
    long seq;
    int start;
    int end;

    /** The last entry that moved the range in a way that clients cannot compute, or 0. */
    long movedSeq;

    /** The user of the last of {@link #deletions}. */
    String deletingUser = "";

    /** What the range has lost at its ends, oldest first. Text that returns inside the range needs no record. */
    final List<Deletion> deletions;

    Anchor(long threadId, long seq, int start, int end, List<Deletion> deletions) {
        this.threadId = threadId;
        this.seq = seq;
        this.start = start;
        this.end = end;
        this.deletions = new ArrayList<>(deletions);
    }

    static Anchor readFrom(ByteReader reader) {
        var anchor = new Anchor(
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint32(),
                reader.readVarint32(),
                reader.readList(Deletion::readFrom));
        anchor.movedSeq = reader.readVarint();
        anchor.deletingUser = reader.readString();
        return anchor;
    }

    boolean isEmpty() {
        return start == end;
    }

    long getLastDeletionSeq() {
        return deletions.isEmpty() ? 0 : deletions.get(deletions.size() - 1).seq();
    }

    /** Moves the range past entry {@code entrySeq} of {@code user}, whose delta has {@code hunks}. */
    void applyHunks(long entrySeq, String user, Hunks hunks) {
        Hunk first = hunks.findDeletion(start);
        if (isEmpty()) {
            int index = first == null ? hunks.mapCharacter(start) : first.getResultEnd();
            start = index;
            end = index;
            return;
        }
        Hunk last = hunks.findDeletion(end - 1);
        if (first != null) {
            addDeletion(new Deletion(entrySeq, start, Math.min(end, first.end())), user);
        }
        if (last != null && !last.equals(first)) {
            addDeletion(new Deletion(entrySeq, last.start(), end), user);
        }
        int newStart = first == null
                ? hunks.mapCharacter(start)
                : contains(first) ? first.resultIndex() : first.getResultEnd();
        int newEnd = last == null
                ? hunks.mapCharacter(end - 1) + 1
                : contains(last) ? last.getResultEnd() : last.resultIndex();
        start = Math.min(newStart, newEnd);
        end = newEnd;
    }

    /** Entry {@code entrySeq} has brought lost characters back, at {@code [returnedStart, returnedEnd)} of its result. */
    void addReturnedRange(long entrySeq, int returnedStart, int returnedEnd) {
        if (!isEmpty() && returnedStart <= end && start <= returnedEnd) {
            start = Math.min(start, returnedStart);
            end = Math.max(end, returnedEnd);
        } else if (returnedEnd - returnedStart > end - start) {
            start = returnedStart;
            end = returnedEnd;
        }
        movedSeq = entrySeq;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(threadId)
                .writeVarint(seq)
                .writeVarint(start)
                .writeVarint(end)
                .writeList(deletions, (output, deletion) -> deletion.writeTo(output))
                .writeVarint(movedSeq)
                .writeString(deletingUser);
    }

    private boolean contains(Hunk hunk) {
        return start <= hunk.start() && hunk.end() <= end;
    }

    private void addDeletion(Deletion deletion, String user) {
        if (deletions.size() == MAX_DELETION_COUNT) {
            deletions.remove(0);
        }
        deletions.add(deletion);
        deletingUser = user;
    }
}
