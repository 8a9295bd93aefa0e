package dev.lattice.conflict;

import dev.lattice.conflict.Identities.Repetition;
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

    /** For a character, the faults that an entry last ended, with the {@code seq} of that entry. */
    private final IdMap<Dispute> endedFaults;

    private long labeledSeq;
    private long nextLabel;
    private long revision;

    Disputes(Window window, long revision) {
        this.window = window;
        this.revision = revision;
        runs = new IdMap<>(window.work);
        copyOffsets = new IdMap<>(window.work);
        endedFaults = new IdMap<>(window.work);
    }

    long getRevision() {
        return revision;
    }

    boolean isEmpty() {
        return runs.getRunCount() == 0;
    }

    /** Disputes {@code ids} for the head entry. A copy stands in for a character that is deleted. */
    void addDispute(IdList ids, int faults, boolean isSeparator, List<Party> parties) {
        if (ids.isEmpty()) {
            return;
        }
        if (labeledSeq != window.getHeadSeq()) {
            labeledSeq = window.getHeadSeq();
            nextLabel = labeledSeq * LABELS_PER_ENTRY;
            window.getEdit(labeledSeq).addsDispute = true;
        }
        runs.updateRuns(
                (faults & Dispute.LOST_CHANGE) == 0 ? ids : ids.concat(listCopies(ids)), (startId, endId, old) -> {
                    boolean isLabeled = old != null && old.seq() == labeledSeq;
                    long labelOffset = old != null && isLabeled ? old.labelOffset() : nextLabel - startId;
                    nextLabel += isLabeled ? 0 : endId - startId;
                    return mergeDisputes(
                            old, new Dispute(labeledSeq, labeledSeq, labelOffset, faults, isSeparator, parties));
                });
        for (Party party : parties) {
            Edit edit = window.findEdit(party.editSeq());
            if (edit != null) {
                edit.isParty = true;
            }
        }
    }

    /** Adds {@code ids} to {@code passage}, which keeps its ID. */
    void joinPassage(IdList ids, Passage passage, List<Party> parties) {
        long[] label = {passage.id() + LABELS_PER_ENTRY / 2};
        runs.updateRuns(ids, (startId, endId, old) -> {
            long seq = old == null ? passage.lastSeq() : old.seq();
            long labelOffset = old == null ? label[0] - startId : old.labelOffset();
            label[0] += endId - startId;
            return mergeDisputes(old, new Dispute(seq, seq, labelOffset, Dispute.LOST_CHANGE, false, parties));
        });
    }

    /** Disputes {@code ids} for a mark, whose first character gets the label {@code markId}. */
    void addMark(IdList ids, long markId, List<Party> parties) {
        long[] label = {markId};
        runs.updateRuns(ids, (startId, endId, old) -> {
            var dispute = new Dispute(
                    window.getHeadSeq(), window.getHeadSeq(), label[0] - startId, Dispute.LOST_CHANGE, false, parties);
            label[0] += endId - startId;
            return mergeDisputes(old, dispute);
        });
    }

    private Dispute mergeDisputes(@Nullable Dispute old, Dispute added) {
        revision++;
        return old == null
                ? added
                : new Dispute(
                        old.firstSeq(),
                        added.seq(),
                        added.labelOffset(),
                        old.faults() | added.faults(),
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

    void removeFault(IdList ids, int fault, Predicate<Dispute> isRemoved) {
        runs.updateRuns(isEmpty() ? IdList.EMPTY : ids, (startId, endId, dispute) -> {
            Dispute result = dispute != null && isRemoved.test(dispute) ? dispute.withoutFault(fault) : dispute;
            if (dispute != null && result != dispute) {
                revision++;
                recordEndedFault(IdList.fromRun(startId, (int) (endId - startId)), dispute, fault);
            }
            return result;
        });
    }

    private void recordEndedFault(IdList ids, Dispute dispute, int fault) {
        long seq = window.getHeadSeq();
        if ((fault & Dispute.LOST_CHANGE) == 0) {
            endedFaults.updateRuns(ids, (startId, endId, old) -> {
                int faults = (dispute.faults() & fault) | (old != null && old.seq() == seq ? old.faults() : 0);
                return new Dispute(dispute.firstSeq(), seq, 0, faults, dispute.isSeparator(), dispute.parties());
            });
        }
    }

    /** Deleted text returns as its screen had it, so it regains the faults that an entry ended which that screen lacked. */
    void restoreFaults(IdList removed, Action action) {
        endedFaults.visitRuns(endedFaults.getRunCount() == 0 ? IdList.EMPTY : removed, (startId, endId, ended) -> {
            if (ended != null
                    && ended.seq() > action.screenSeq()
                    && window.getEdit(ended.seq()).client != action.edit().client) {
                IdList ids = IdList.fromRun(startId, (int) (endId - startId));
                addDispute(ids, ended.faults(), ended.isSeparator(), ended.parties());
            }
        });
    }

    /** Notes a copy, which gets the disputes that its original has now if {@code inheritsDisputes}. */
    void addCopy(Repetition repetition, boolean inheritsDisputes) {
        long offset = repetition.copyStartId() - repetition.startId();
        copyOffsets.updateRuns(repetition.getOriginal(), (startId, endId, old) -> offset);
        runs.visitRuns(inheritsDisputes ? repetition.getOriginal() : IdList.EMPTY, (startId, endId, dispute) -> {
            if (dispute != null) {
                addDispute(
                        IdList.fromRun(startId + offset, (int) (endId - startId)),
                        dispute.faults(),
                        dispute.isSeparator(),
                        dispute.parties());
            }
        });
    }

    /** Lets {@code kept} stand in for the equal text {@code redundant}, whose author may change it before the repair arrives. */
    void addStandIn(IdList redundant, IdList kept) {
        int offset = 0;
        for (int run = 0; run < kept.getRunCount(); run++) {
            long[] keptId = {kept.getRunStart(run)};
            int length = (int) (kept.getRunEnd(run) - keptId[0]);
            copyOffsets.updateRuns(redundant.slice(offset, offset + length), (startId, endId, old) -> {
                keptId[0] += endId - startId;
                return keptId[0] - endId;
            });
            offset += length;
        }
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
