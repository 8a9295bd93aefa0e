package dev.lattice.sequencer.comment;

import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.sequencer.comment.Hunks.Hunk;
import dev.lattice.store.StoredThread;
import java.util.ArrayList;
import java.util.List;

/**
 * The range of one thread in version {@link #seq}. It depends only on the thread's origin and the log, so every owner computes the
 * same one, whatever other threads exist. The rules are under "Comments" in docs/integrators/protocol.md.
 */
final class Anchor {
    /** Each key that deletes at an end of the range adds one. */
    private static final int MAX_DELETION_COUNT = 128;

    private static final int MAX_ABSENCE_COUNT = 128;
    private static final long NOT_RETURNED = 1L << 52;

    private static final int BASE_BYTES = 400;
    private static final int BYTES_PER_DELETION = 32;

    /** The versions {@code [startSeq, endSeq)}, which have none of the text that the range had before them. */
    private record Absence(long startSeq, long endSeq) {}

    final long threadId;
    final String quote;
    long seq;
    int start;
    int end;

    /** The last entry that moved the range in a way that clients cannot compute, or 0. */
    long movedSeq;

    /** What the range has lost at its ends, oldest first. Text that returns inside the range needs no record. */
    final List<Deletion> deletions = new ArrayList<>(0);

    /** Belongs to the current {@link AnchorTree}. */
    int leafIndex;

    private final int originLength;

    /** 0 for a thread of release 0.5.0, which has only {@link #createdMillis}. That is the file's date if it was imported. */
    private final long createdSeq;

    private final long createdMillis;
    private final List<Absence> absences = new ArrayList<>(0);

    /** Until {@link #quoteLossSeq}, this many characters from {@link #start} contain all of {@link #quote}. */
    private int quoteSpan;

    /** The first entry that deleted a character of {@link #quoteSpan}, or 0. The version before it is the last one with the quote. */
    private long quoteLossSeq;

    private String quoteLossUser = "";

    /** Whether the thread was started after {@link #quoteLossSeq}, on a version that its author may not have been permitted to read. */
    private boolean isLossBeforeCreation;

    Anchor(StoredThread stored) {
        CommentThread thread = stored.thread();
        threadId = thread.id();
        quote = stored.quote();
        seq = stored.originSeq();
        start = thread.start();
        end = thread.end();
        originLength = end - start;
        createdSeq = stored.getActivity().createdSeq();
        createdMillis = thread.comments().get(0).timeMillis();
        quoteSpan = quote.length();
    }

    boolean isEmpty() {
        return start == end;
    }

    long estimateBytes() {
        return BASE_BYTES + (long) BYTES_PER_DELETION * (deletions.size() + absences.size());
    }

    /** Returns whether version {@code versionSeq} has none of the text on which the thread was written. */
    boolean isAbsentAt(long versionSeq) {
        return absences.stream().anyMatch(absence -> absence.startSeq <= versionSeq && versionSeq < absence.endSeq);
    }

    /** Returns the first version for which {@link #isAbsentAt} holds, or 0. */
    long getFirstAbsentSeq() {
        return absences.isEmpty() ? 0 : absences.get(0).startSeq;
    }

    /**
     * Returns whether an insert of {@code user} may be compared with the quote. A match moves the range, and would confirm a guess,
     * so that user must be able to read a version with the whole quote.
     *
     * @param firstReadableSeq the user may read every version from this one on, unless it is 0
     * @param insertedSeq the version whose text a restore inserts, or else that of the insert. Later text may be a guess of the
     *     thread's author
     */
    boolean mayCompareQuote(String user, long firstReadableSeq, long insertedSeq) {
        return isEmpty()
                && (quoteLossUser.equals(user) || (firstReadableSeq > 0 && firstReadableSeq < quoteLossSeq))
                && (!isLossBeforeCreation || insertedSeq < quoteLossSeq);
    }

    /** Moves the range past {@code entry}, number {@code entrySeq}, whose delta has {@code hunks}. */
    void applyHunks(long entrySeq, Entry entry, Hunks hunks) {
        Hunk first = hunks.findDeletion(start);
        if (isEmpty()) {
            int index = first == null ? hunks.mapCharacter(start) : first.getResultEnd();
            start = index;
            end = index;
            return;
        }
        Hunk last = hunks.findDeletion(end - 1);
        if (first != null) {
            addDeletion(new Deletion(entrySeq, start, Math.min(end, first.end())));
        }
        if (last != null && !last.equals(first)) {
            addDeletion(new Deletion(entrySeq, last.start(), end));
        } else if (last != null) {
            startAbsence(entrySeq);
        }
        if (quoteLossSeq == 0) {
            trackQuote(entrySeq, entry, hunks);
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

    /**
     * Entry {@code entrySeq} has brought lost characters back, at {@code [returnedStart, returnedEnd)} of its result.
     *
     * @param deletionSeq the first entry that deleted one of them. Those that were deleted during an absence only replaced the text
     */
    void addReturnedRange(long entrySeq, long deletionSeq, int returnedStart, int returnedEnd) {
        int previousStart = start;
        if (!isEmpty() && returnedStart <= end && start <= returnedEnd) {
            start = Math.min(start, returnedStart);
            end = Math.max(end, returnedEnd);
            quoteSpan += previousStart - start;
        } else if (returnedEnd - returnedStart > end - start) {
            start = returnedStart;
            end = returnedEnd;
            // The range leaves its quote behind, and no longer sees it deleted.
            quoteLossSeq = quoteLossSeq == 0 ? entrySeq : quoteLossSeq;
        }
        movedSeq = entrySeq;
        if (isAbsentAt(entrySeq) && deletionSeq <= absences.get(absences.size() - 1).startSeq) {
            long startSeq = absences.remove(absences.size() - 1).startSeq;
            if (startSeq < entrySeq) {
                absences.add(new Absence(startSeq, entrySeq));
            }
        }
    }

    /** Entry {@code entrySeq} inserts the quote from {@code insertOffset} on. The range must be empty. */
    void addReturnedQuote(long entrySeq, Hunk hunk, int insertOffset) {
        int returnedStart = hunk.resultIndex() + insertOffset - hunk.insertOffset();
        addReturnedRange(entrySeq, 0, returnedStart, Math.min(returnedStart + originLength, hunk.getResultEnd()));
        if (end - start >= quote.length()) {
            resetQuoteLoss();
        }
    }

    /**
     * Tracks the quote again if an entry of {@code user}, which inserts {@code insertedText} with {@code hunks}, has returned all of
     * it. Declared sources do not prove that, and another user's text may be a guess.
     */
    void confirmReturnedQuote(String user, Hunks hunks, String insertedText) {
        Hunk hunk = hunks.findHunkAtResult(start);
        if (quoteLossUser.equals(user)
                && hunk != null
                && start + quote.length() <= Math.min(end, hunk.getResultEnd())
                && insertedText.startsWith(quote, hunk.insertOffset() + start - hunk.resultIndex())) {
            resetQuoteLoss();
        }
    }

    /** Entry {@code entrySeq} has made the content that of {@code restoredSeq}. What the next entry deleted from the range returns. */
    void restoreRange(long entrySeq, long restoredSeq, Hunks hunks) {
        long deletionSeq = restoredSeq + 1;
        List<Deletion> reverted = deletions.stream()
                .filter(deletion -> deletion.seq() == deletionSeq)
                .toList();
        if (!isEmpty()) {
            reverted.forEach(deletion -> addRestoredRange(entrySeq, deletion, hunks));
        } else if (!reverted.isEmpty() && deletions.get(deletions.size() - 1).seq() == deletionSeq) {
            int restoredEnd = reverted.get(reverted.size() - 1).end();
            addRestoredRange(entrySeq, new Deletion(deletionSeq, reverted.get(0).start(), restoredEnd), hunks);
        }
    }

    private void addRestoredRange(long entrySeq, Deletion deletion, Hunks hunks) {
        // Release 0.3.0 logged any client ID, so the deletion must be shown to end within the content.
        if (deletion.end() <= end || hunks.findHunkAtResult(deletion.end()) != null) {
            addReturnedRange(entrySeq, deletion.seq(), deletion.start(), deletion.end());
        }
    }

    /** Writes the fields that release 0.5.0 reads too, apart from the leading {@link #threadId}. */
    void writeRange(ByteWriter writer) {
        writer.writeVarint(seq)
                .writeVarint(start)
                .writeVarint(end)
                .writeList(deletions, (output, deletion) -> deletion.writeTo(output))
                .writeVarint(movedSeq)
                .writeString(quoteLossUser);
    }

    void writeLosses(ByteWriter writer) {
        writer.writeVarint(quoteSpan)
                .writeVarint(quoteLossSeq)
                .writeList(
                        absences,
                        (output, absence) ->
                                output.writeVarint(absence.startSeq).writeVarint(absence.endSeq))
                .writeBoolean(isLossBeforeCreation);
    }

    /** What {@link #writeRange} has written. */
    record SavedRange(long seq, int start, int end, List<Deletion> deletions, long movedSeq, String quoteLossUser) {
        static SavedRange readFrom(ByteReader reader) {
            return new SavedRange(
                    reader.readVarint(),
                    reader.readVarint32(),
                    reader.readVarint32(),
                    reader.readList(Deletion::readFrom),
                    reader.readVarint(),
                    reader.readString());
        }
    }

    /** Takes the state of a checkpoint. {@code losses} has what {@link #writeLosses} has written. */
    void restoreState(SavedRange range, ByteReader losses) {
        seq = range.seq;
        start = range.start;
        end = range.end;
        deletions.addAll(range.deletions);
        movedSeq = range.movedSeq;
        quoteLossUser = range.quoteLossUser;
        quoteSpan = losses.readVarint32();
        quoteLossSeq = losses.readVarint();
        absences.addAll(losses.readList(fields -> new Absence(fields.readVarint(), fields.readVarint())));
        isLossBeforeCreation = losses.readBoolean();
    }

    private void trackQuote(long entrySeq, Entry entry, Hunks hunks) {
        int quoteEnd = start + quoteSpan;
        if (!hunks.deletesFromRange(start, quoteEnd)) {
            quoteSpan = hunks.mapCharacter(quoteEnd - 1) + 1 - hunks.mapCharacter(start);
        } else {
            quoteLossSeq = entrySeq;
            quoteLossUser = entry.user();
            isLossBeforeCreation = createdSeq == 0 ? entry.timeMillis() < createdMillis : entrySeq <= createdSeq;
        }
    }

    private void resetQuoteLoss() {
        quoteSpan = quote.length();
        quoteLossSeq = 0;
        quoteLossUser = "";
        isLossBeforeCreation = false;
    }

    private void startAbsence(long entrySeq) {
        if (isAbsentAt(entrySeq)) {
            return;
        }
        if (absences.size() == MAX_ABSENCE_COUNT) {
            // The versions between the oldest two then count as absent, which only hides more.
            Absence oldest = absences.remove(0);
            absences.set(0, new Absence(oldest.startSeq, absences.get(0).endSeq));
        }
        absences.add(new Absence(entrySeq, NOT_RETURNED));
    }

    private boolean contains(Hunk hunk) {
        return start <= hunk.start() && hunk.end() <= end;
    }

    private void addDeletion(Deletion deletion) {
        if (deletions.size() == MAX_DELETION_COUNT) {
            deletions.remove(0);
        }
        deletions.add(deletion);
    }
}
