package dev.lattice.conflict;

import dev.lattice.conflict.Dispute.Kind;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The disputed characters of a window, present or not. */
final class Disputes {
    /** More than the characters that one entry can dispute. */
    private static final long LABELS_PER_ENTRY = 100_000_000;

    final IdMap<Dispute> runs;
    private final Window window;

    /** For a character that was copied, the ID of its last copy minus its own. */
    private final IdMap<Long> copyOffsets;

    private long labeledSeq;
    private long nextLabel;
    private long revision;

    Disputes(Window window, long revision) {
        this.window = window;
        this.revision = revision;
        runs = new IdMap<>(window.work);
        copyOffsets = new IdMap<>(window.work);
    }

    long getRevision() {
        return revision;
    }

    boolean isEmpty() {
        return runs.getRunCount() == 0;
    }

    /** Disputes {@code ids} for the head entry. A copy stands in for a character that is deleted. */
    void addDispute(IdList ids, Kind kind, boolean isSeparator, List<Party> parties) {
        if (labeledSeq != window.getHeadSeq()) {
            labeledSeq = window.getHeadSeq();
            nextLabel = labeledSeq * LABELS_PER_ENTRY;
        }
        runs.updateRuns(ids.concat(listCopies(ids)), (startId, endId, old) -> {
            boolean isLabeled = old != null && old.seq() == labeledSeq;
            long labelOffset = old != null && isLabeled ? old.labelOffset() : nextLabel - startId;
            nextLabel += isLabeled ? 0 : endId - startId;
            return mergeDisputes(old, new Dispute(labeledSeq, labelOffset, kind, isSeparator, parties));
        });
        for (Party party : parties) {
            Edit edit = window.findEdit(party.editSeq());
            if (edit != null) {
                edit.isParty = true;
            }
        }
    }

    /** Disputes {@code ids} for a mark, whose first character gets the label {@code markId}. */
    void addMark(IdList ids, long markId, List<Party> parties) {
        long[] label = {markId};
        runs.updateRuns(ids, (startId, endId, old) -> {
            var dispute = new Dispute(window.getHeadSeq(), label[0] - startId, Kind.LOSS, false, parties);
            label[0] += endId - startId;
            return mergeDisputes(old, dispute);
        });
    }

    private Dispute mergeDisputes(@Nullable Dispute old, Dispute added) {
        revision++;
        return old == null
                ? added
                : new Dispute(
                        added.seq(),
                        added.labelOffset(),
                        old.kind().selectStronger(added.kind()),
                        old.isSeparator() && added.isSeparator(),
                        Party.mergeParties(old.parties(), added.parties()));
    }

    void removeDisputes(IdList ids, Predicate<Dispute> isRemoved) {
        runs.updateRuns(isEmpty() ? IdList.EMPTY : ids, (startId, endId, dispute) -> {
            if (dispute == null || !isRemoved.test(dispute)) {
                return dispute;
            }
            revision++;
            return null;
        });
    }

    /** Notes that the run from {@code copyStartId} is a copy of {@code [startId, endId)}. */
    void addCopy(long startId, long endId, long copyStartId) {
        copyOffsets.updateRuns(
                IdList.fromRun(startId, (int) (endId - startId)), (start, end, old) -> copyStartId - startId);
    }

    /** Disputes the copies of those of {@code ids} that are disputed. */
    void disputeCopies(long startId, long endId, long copyStartId) {
        runs.visitRuns(IdList.fromRun(startId, (int) (endId - startId)), (start, end, dispute) -> {
            if (dispute != null) {
                IdList copy = IdList.fromRun(start + copyStartId - startId, (int) (end - start));
                addDispute(copy, Kind.LOSS, dispute.isSeparator(), dispute.parties());
            }
        });
    }

    private IdList listCopies(IdList ids) {
        if (copyOffsets.getRunCount() == 0) {
            return IdList.EMPTY;
        }
        var copies = new IdList.Builder();
        copyOffsets.visitRuns(ids.subtract(window.selectPresent(ids)), (startId, endId, offset) -> {
            if (offset != null) {
                copies.addRun(startId + offset, endId + offset);
            }
        });
        return copies.build();
    }
}
