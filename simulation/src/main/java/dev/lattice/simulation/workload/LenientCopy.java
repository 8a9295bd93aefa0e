package dev.lattice.simulation.workload;

import dev.lattice.client.DocumentCopy;
import dev.lattice.client.FullCopy;
import dev.lattice.ot.Delta;
import java.util.List;

/** A {@link FullCopy} that lets {@link EditGenerator#INVALID_TEXT} through, as a client with a bug would. */
record LenientCopy(FullCopy copy) implements DocumentCopy {
    @Override
    public void loadContent(Delta content) {
        copy.loadContent(content);
    }

    @Override
    public void applyLocalEdit(Delta edit) {
        // The placeholder has the same length, and leaves the copy again with the rejection.
        copy.applyLocalEdit(edit.getInsertedText().equals(EditGenerator.INVALID_TEXT) ? Delta.insertAt(0, "?") : edit);
    }

    @Override
    public void applyEntry(Delta entry, Delta change, boolean hasPendingEdits) {
        copy.applyEntry(entry, change, hasPendingEdits);
    }

    @Override
    public Delta revertEdits(List<Delta> pendingEdits) {
        return copy.revertEdits(pendingEdits);
    }

    @Override
    public int getLength() {
        return copy.getLength();
    }

    @Override
    public boolean contradictsChecksum(int checksum) {
        return copy.contradictsChecksum(checksum);
    }
}
