package dev.lattice.sequencer.document;

import dev.lattice.conflict.RecentRanges;
import dev.lattice.ot.Delta;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.store.AttachedProvenances;
import dev.lattice.store.ClientKey;
import dev.lattice.store.LogRecord;
import java.util.List;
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

    /** Appends {@code accepted} as the next entry. */
    void appendEdit(Submission submission, EditPreparation.Accepted accepted) {
        long seq = log.getAssignedSeq() + 1;
        Delta delta = accepted.delta();
        Declaration declaration = accepted.declaration();
        // The original of a request adds nothing to its declaration.
        Originals originals = submission.pipelined()
                ? submission.originals()
                : new Originals(Originals.NONE.encoded(), submission.originals().readableVersions());
        boolean hasReferences = !declaration.references().isEmpty() || !originals.isEmpty() || submission.isRestore();
        // The check takes such an insert for a paste if it equals a deletion, and an undo or a restore can bring back a
        // fault.
        boolean mayReturnDispute = (declaration.isUndo()
                        || RestoreClientId.isRestore(submission.client().clientId())
                        || (declaration.isOpaque() && delta.getInsertedLength() > 1))
                && log.mayHaveDisputes();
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
                        (start, end) -> accepted.content().getSlice(start, end).getInsertedText());
        boolean mayAcceptFormat = removesFormatMark(delta);
        boolean mayCollide = isConcurrent
                && (!isLocal || recentRanges.hasNearChange(submission.client(), declaration.seenSeq(), delta));
        if (isLocal) {
            recentRanges.addEntry(submission.client(), seq, delta, MAX_RANGE_COUNT);
        } else {
            recentRanges.addUnknownEntry(seq);
        }

        boolean isKeystroke = delta.getInsertedLength() <= 1 && delta.getLengthChange() == delta.getInsertedLength();
        // Below feature level 5, that flag alone is not worth a second record for an HTTP edit.
        boolean mayPassForTyping = declaration.isOffline()
                && (submission.pipelined() || (isKeystroke && clusterLevel.isEnabled(Feature.DECLARATIONS)));
        // Any other declaration says no more than its absence.
        Provenance provenance = isConcurrent
                        || mayPassForTyping
                        || hasReferences
                        || mayReturnDispute
                        || mayAcceptFormat
                        || (declaration.isUndo() && delta.getFormattedLength() > 0)
                        || !(declaration.isOpaque() || isKeystroke)
                ? new Provenance(declaration.encode(), originals)
                : Provenance.NONE;
        boolean needsCheck = mayCollide || hasReferences || mayReturnDispute || mayAcceptFormat;
        String documentId = log.getDocumentId();
        int schemaVersion = delta.getSchemaVersion();
        if (clusterLevel.isEnabled(Feature.DECLARATIONS)) {
            log.appendRecord(new LogRecord.Edit(
                    documentId, seq, accepted.entry(), schemaVersion, Originals.NONE, provenance, needsCheck));
            return;
        }
        var edit = new LogRecord.Edit(
                documentId,
                seq,
                accepted.entry(),
                schemaVersion,
                needsCheck ? createPendingOriginals(submission, accepted) : Originals.NONE);
        if (!provenance.isEmpty()) {
            log.appendRecord(AttachedProvenances.createRecord(edit, provenance));
        }
        log.appendRecord(edit);
    }

    /** Below feature level 5, these show that an entry needs a check, and let an owner of release 0.4.0 run it. They are not empty. */
    private static Originals createPendingOriginals(Submission submission, EditPreparation.Accepted accepted) {
        Originals originals = submission.originals();
        if (!submission.pipelined() && !originals.isEmpty()) {
            return originals;
        }
        Declaration declaration = accepted.declaration();
        byte[] outline = declaration.outline();
        if (submission.rebaseCount() > 0 && outline != null) {
            var edit = new Original.Edit(submission.continuation(), outline);
            originals = originals.withProvisional(
                    new Original(declaration.screenSeq(), submission.clientSeq(), List.of(edit)));
        }
        originals = originals.withTimely(accepted.bridge().toOriginal(submission.clientSeq()));
        // An original above the size limit is omitted, and one without edits is ignored.
        return originals.isEmpty() ? originals.withTimely(new Original(1, 1, List.of())) : originals;
    }

    /** The check disputes the acceptance of a format that another open suggestion has too. */
    private static boolean removesFormatMark(Delta delta) {
        return delta.getFormattedLength() > 0
                && delta.getComponents().stream()
                        .flatMap(component -> component.attributes().toMap().entrySet().stream())
                        .anyMatch(entry -> entry.getValue() == null
                                && SuggestionMark.findKind(entry.getKey()) == SuggestionMark.Kind.FORMAT);
    }
}
