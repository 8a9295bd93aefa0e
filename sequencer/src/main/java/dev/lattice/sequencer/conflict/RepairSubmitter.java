package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.ConflictDetector;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.sequencer.document.ActiveDocuments;
import dev.lattice.sequencer.document.Submission;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.store.ClientKey;
import dev.lattice.store.ClientRecord;

/** Submits the owner's own edit, which deletes second copies, and runs {@code onFinished}. If it is not logged, the copies stay marked. */
record RepairSubmitter(ActiveDocuments activeDocuments, DocumentLog document, Runnable onFinished)
        implements Submission.Listener {
    /** The edit is checked like any other, so an entry after {@code baseSeq} that changes either copy is marked. */
    void submitRepair(long baseSeq, ConflictDetector.Repair repair) {
        if (document.isFreezeAppended()) {
            onFinished.run();
            return;
        }
        var client = new ClientKey(repair.user(), ConflictDetector.REPAIR_CLIENT_PREFIX + baseSeq);
        byte[] declaration = repair.declaration().encode();
        activeDocuments.submitEdit(
                document,
                new Submission(
                        client,
                        1,
                        baseSeq,
                        DeltaCodec.encode(repair.delta()),
                        false,
                        false,
                        Originals.NONE,
                        declaration,
                        this));
    }

    @Override
    public void onAppended(long seq) {
        onFinished.run();
    }

    @Override
    public void onDuplicate(ClientRecord record) {
        onFinished.run();
    }

    @Override
    public void onRefused(Submission.Refusal refusal) {
        onFinished.run();
    }

    @Override
    public void onRejected(ClientRecord finalRecord, ClientRecord.Rejection rejection, boolean isCause) {
        onFinished.run();
    }

    @Override
    public void onFailure(Failure failure) {
        onFinished.run();
    }
}
