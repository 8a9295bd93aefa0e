package dev.lattice.client;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import java.util.List;

/** Keeps the whole content. The two versions share all of the rope that pending edits did not change. */
public final class FullCopy implements DocumentCopy {
    private Document confirmed = Document.fromText("\n");
    private Document local = confirmed.createSnapshot();

    /** Returns a snapshot of the local version, in O(1). */
    public Document getDocument() {
        return local.createSnapshot();
    }

    /** Returns a snapshot of the confirmed version, in O(1). */
    public Document getConfirmedDocument() {
        return confirmed.createSnapshot();
    }

    @Override
    public void loadContent(Delta content) {
        confirmed = Document.fromContent(content);
        local = confirmed.createSnapshot();
    }

    @Override
    public void applyLocalEdit(Delta edit) {
        local.apply(edit);
    }

    @Override
    public void applyEntry(Delta entry, Delta change, boolean hasPendingEdits) {
        confirmed.applyAccepted(entry);
        if (hasPendingEdits) {
            local.applyAccepted(change);
        } else {
            local = confirmed.createSnapshot();
        }
    }

    @Override
    public Delta revertEdits(List<Delta> pendingEdits) {
        Document replay = confirmed.createSnapshot();
        Delta revertChange = Delta.EMPTY;
        for (Delta edit : pendingEdits) {
            revertChange = replay.invert(edit).compose(revertChange);
            replay.applyAccepted(edit);
        }
        local = confirmed.createSnapshot();
        return revertChange;
    }

    @Override
    public int getLength() {
        return local.getLength();
    }

    @Override
    public boolean contradictsChecksum(int checksum) {
        return confirmed.getChecksum() != checksum;
    }
}
