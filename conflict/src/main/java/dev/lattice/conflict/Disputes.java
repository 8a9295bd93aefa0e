package dev.lattice.conflict;

import dev.lattice.conflict.Identities.Repetition;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The disputed characters of a window, present or not. */
final class Disputes {
    /** More than the characters that one entry can dispute. */
    private static final long LABELS_PER_ENTRY = 100_000_000;

    final IdMap<Dispute> runs;
    final EndedFaults endedFaults;
    final StaleCopies staleCopies;
    private final Window window;

    /** For a character that was copied, the ID of its last copy minus its own. */
    private final IdMap<Long> copyOffsets;

    /** Returns the characters that {@link #addDispute} leaves out. */
    private Supplier<IdList> exemptIds = () -> IdList.EMPTY;

    private long labeledSeq;
    private long nextLabel;
    private long revision;

    Disputes(Window window) {
        this.window = window;
        runs = new IdMap<>(window.work);
        copyOffsets = new IdMap<>(window.work);
        endedFaults = new EndedFaults(window);
        staleCopies = new StaleCopies(window);
    }

    long getRevision() {
        return revision;
    }

    void setRevision(long revision) {
        this.revision = revision;
    }

    boolean isEmpty() {
        return runs.getRunCount() == 0;
    }

    /** Returns the result of {@code check}, which disputes none of the result of {@code readIds}. That is called at most once. */
    int runWithExemption(Supplier<IdList> readIds, IntSupplier check) {
        exemptIds = () -> {
            IdList ids = readIds.get();
            exemptIds = () -> ids;
            return ids;
        };
        int result = check.getAsInt();
        exemptIds = () -> IdList.EMPTY;
        return result;
    }

    /** Disputes {@code candidates} for the head entry. A copy stands in for a character that is deleted. */
    void addDispute(IdList candidates, int faults, boolean isSeparator, List<Party> parties) {
        IdList ids = candidates.isEmpty() ? candidates : candidates.subtract(exemptIds.get());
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

    /** Returns those of {@code ids} that are in an unwritten word or triple, unless their dispute {@code isIgnored}. */
    IdList selectUnwritten(IdList ids, Predicate<Dispute> isIgnored) {
        var unwritten = new IdList.Builder();
        runs.visitRuns(ids, (startId, endId, dispute) -> {
            if (dispute != null && (dispute.faults() & ~Dispute.LOST_CHANGE) != 0 && !isIgnored.test(dispute)) {
                unwritten.addRun(startId, endId);
            }
        });
        return unwritten.build();
    }

    /** {@code endSeq} is the first version that needs no mark on {@code ids}. */
    void removeDisputes(IdList ids, long endSeq, Predicate<Dispute> isRemoved) {
        runs.updateRuns(isEmpty() ? IdList.EMPTY : ids, (startId, endId, dispute) -> {
            if (dispute == null || !isRemoved.test(dispute)) {
                return dispute;
            }
            revision++;
            endedFaults.addFaults(startId, endId, dispute, dispute.faults(), endSeq);
            return null;
        });
    }

    void removeFault(IdList ids, int fault, Predicate<Dispute> isRemoved) {
        runs.updateRuns(isEmpty() ? IdList.EMPTY : ids, (startId, endId, dispute) -> {
            Dispute result = dispute != null && isRemoved.test(dispute) ? dispute.withoutFault(fault) : dispute;
            if (dispute != null && result != dispute) {
                revision++;
                endedFaults.addFaults(startId, endId, dispute, fault, window.getHeadSeq());
            }
            return result;
        });
    }

    /** Follows the copies that lack the change of {@code hunk}, and disputes those whose original it deletes. */
    void checkCopies(Hunk hunk) {
        staleCopies.disputeOrphans(hunk.removed, this);
        revision += staleCopies.addChange(hunk, copyOffsets, this) ? 1 : 0;
    }

    /** Notes a copy, which gets the disputes that its original has now if {@code inheritsDisputes}. */
    void addCopy(Repetition repetition, boolean inheritsDisputes) {
        long offset = repetition.copyStartId() - repetition.startId();
        copyOffsets.updateRuns(repetition.getOriginal(), (startId, endId, old) -> offset);
        if (inheritsDisputes) {
            inheritDisputes(repetition);
        }
    }

    void inheritDisputes(Repetition repetition) {
        copyDisputes(runs, repetition, dispute -> true);
    }

    /** Gives the copy of {@code repetition} the disputes that {@code source} has for its original, if they are {@code isCopied}. */
    void copyDisputes(IdMap<Dispute> source, Repetition repetition, Predicate<Dispute> isCopied) {
        long offset = repetition.copyStartId() - repetition.startId();
        source.visitRuns(repetition.getOriginal(), (startId, endId, dispute) -> {
            if (dispute != null && isCopied.test(dispute)) {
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
                copies.addAll(listCopyChain(startId, endId, offset));
            }
        });
        return copies.build();
    }

    /** Returns the copy of {@code [startId, endId)} at {@code offset}, and transitively the later copies of that copy. */
    IdList listCopyChain(long startId, long endId, long offset) {
        var chain = new IdList.Builder();
        IdList copies = IdList.fromRun(startId + offset, (int) (endId - startId));
        while (!copies.isEmpty()) {
            chain.addAll(copies);
            var nextCopies = new IdList.Builder();
            copyOffsets.visitRuns(copies, (start, end, nextOffset) -> {
                // The offset of a stand-in can be negative. Ascending IDs exclude a cycle.
                if (nextOffset != null && nextOffset > 0 && start + nextOffset >= endId) {
                    nextCopies.addRun(start + nextOffset, end + nextOffset);
                }
            });
            copies = nextCopies.build();
        }
        return chain.build();
    }
}
