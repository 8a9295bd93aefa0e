package dev.lattice.sequencer.conflict;

import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.sequencer.conflict.ChoiceRepair.Repair;
import dev.lattice.sequencer.document.Submission;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.store.ClientKey;
import dev.lattice.sequencer.store.ClientRecord;
import dev.lattice.sequencer.store.PendingCheck;

/** Awaits a repair that the owner submits. After {@code onRetry}, the check must be made again. */
record RepairSubmission(DocumentLog document, Runnable onDone, Runnable onRetry) implements Submission.Listener {
    /** The client ID names the merge, so a check that is repeated logs no second repair. */
    Submission createSubmission(PendingCheck check, Repair repair) {
        return new Submission(
                new ClientKey(check.client().user(), "repair:" + repair.mergedSeq()),
                1,
                repair.baseSeq(),
                DeltaCodec.encode(repair.delta()),
                false,
                false,
                new Originals(Originals.NONE.encoded(), check.originals().firstReadableSeq()),
                this);
    }

    @Override
    public void onAppended(long seq) {
        document.awaitCommit(onDone, this::onFailure);
    }

    @Override
    public void onDuplicate(ClientRecord record) {
        onAppended(record.lastSeq());
    }

    @Override
    public void onRefused(Submission.Refusal refusal) {
        onRetry.run();
    }

    /** The document is frozen, or the formats would exceed its limit. */
    @Override
    public void onRejected(ClientRecord finalRecord, ClientRecord.Rejection rejection, boolean isCause) {
        onDone.run();
    }

    @Override
    public void onFailure(Failure failure) {
        onRetry.run();
    }
}
