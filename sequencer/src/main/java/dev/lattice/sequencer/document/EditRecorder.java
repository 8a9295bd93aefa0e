package dev.lattice.sequencer.document;

import dev.lattice.conflict.RecentRanges;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.Provenance;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.store.ClientKey;
import dev.lattice.store.LogRecord;
import org.jspecify.annotations.Nullable;

/** Decides what one document logs beside each entry, and whether that entry needs a conflict check. */
final class EditRecorder {
    private static final int MAX_RANGE_COUNT = 128;
    private final DocumentLog log;
    private final ClusterLevel clusterLevel;
    private final RecentRanges<ClientKey> recentRanges;
    private @Nullable ClientKey lastClient;

    /** No entry after this one is from another client than {@link #lastClient}. */
    private long otherClientSeq;

    private boolean hasSeveralClients;

    /** An edit that has not seen this entry may touch characters which it has moved away. */
    private long lastMoveSeq;

    EditRecorder(DocumentLog log, ClusterLevel clusterLevel) {
        this.log = log;
        this.clusterLevel = clusterLevel;
        this.recentRanges = new RecentRanges<>(log.getAssignedSeq());
    }

    /** Returns whether two clients have edited the document since it was loaded, so that a conflict check may follow. */
    boolean hasSeveralClients() {
        return hasSeveralClients;
    }

    /** Returns the record of {@code accepted} as the next entry, which the caller must append. */
    LogRecord.Edit createRecord(Submission submission, EditPreparation.Accepted accepted) {
        long seq = log.getAssignedSeq() + 1;
        Delta delta = accepted.delta();
        Declaration declaration = accepted.declaration();
        boolean isDeclared = submission.isDeclaredAt(clusterLevel.getLevel());
        Originals originals = selectOriginals(submission, seq, isDeclared);

        // Below feature level 5, only its originals keep the first base of a rebased edit.
        boolean hasReferences =
                !declaration.references().isEmpty() || !originals.isEmpty() || (isDeclared && submission.isRestore());
        // The check takes such an insert for a paste if it equals a deletion.
        boolean mayReturnDispute = declaration.isOpaque()
                && delta.getInsertedLength() > 1
                && (log.getCommittedHead().conflicts().hasHadConflicts() || log.hasPendingCheck());
        boolean isOnlyAuthor = seq == submission.clientSeq() + 1;
        if (!submission.client().equals(lastClient)) {
            hasSeveralClients |= lastClient != null;
            otherClientSeq = seq - 1;
            lastClient = submission.client();
        }
        boolean isConcurrent = !isOnlyAuthor && declaration.seenSeq() < otherClientSeq;
        lastMoveSeq = hasReferences || mayReturnDispute ? seq : lastMoveSeq;
        boolean isLocal = declaration.seenSeq() >= lastMoveSeq
                && !accepted.isTrimmed()
                && RecentRanges.isLocal(
                        delta,
                        (start, end) -> accepted.content().createSnapshot().getText(start, end));
        boolean mayCollide = isConcurrent
                && (!isLocal || recentRanges.hasNearChange(submission.client(), declaration.seenSeq(), delta));
        if (isLocal) {
            recentRanges.addEntry(submission.client(), seq, delta, MAX_RANGE_COUNT);
        } else {
            recentRanges.addUnknownEntry(seq);
        }

        Provenance provenance = Provenance.NONE;
        if (isDeclared) {
            boolean isKeystroke =
                    delta.getInsertedLength() <= 1 && delta.getLengthChange() == delta.getInsertedLength();
            // Any other declaration says no more than its absence.
            if (isConcurrent || hasReferences || mayReturnDispute || !(declaration.isOpaque() || isKeystroke)) {
                provenance = new Provenance(declaration.encode(), originals);
            }
            originals = Originals.NONE;
        } else if ((mayCollide && submission.pipelined()) || mayReturnDispute) {
            originals = originals.withTimely(accepted.bridge().toOriginal(submission.clientSeq()));
        }
        boolean needsCheck = isDeclared ? mayCollide || hasReferences || mayReturnDispute : !originals.isEmpty();
        return new LogRecord.Edit(
                log.getDocumentId(),
                seq,
                accepted.entry(),
                delta.getSchemaVersion(),
                originals,
                provenance,
                needsCheck);
    }

    /** The original of a request adds nothing to a declaration, nor to an entry that directly follows its base. */
    private static Originals selectOriginals(Submission submission, long seq, boolean isDeclared) {
        boolean isOvertaken = submission.rebaseCount() > 0 || submission.baseSeq() < seq - 1;
        return submission.pipelined() || (isOvertaken && !isDeclared)
                ? submission.originals()
                : new Originals(Originals.NONE.encoded(), submission.originals().readableVersions());
    }
}
