package dev.lattice.client;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Schema;
import java.util.List;

/**
 * Keeps only the length, for clients that need no content, such as simulated typists. It cannot compare checksums or
 * check the rules that depend on existing text, and its revert change is empty.
 */
public final class LengthOnlyCopy implements DocumentCopy {
    private int confirmedLength;
    private int localLength;

    @Override
    public void loadContent(Delta content) {
        confirmedLength = content.getLengthChange();
        localLength = confirmedLength;
    }

    @Override
    public void applyLocalEdit(Delta edit) {
        Schema.validateEdit(edit);
        Schema.validateBounds(edit, localLength);
        localLength += edit.getLengthChange();
    }

    @Override
    public void applyEntry(Delta entry, Delta change, boolean hasPendingEdits) {
        Schema.validateBounds(entry, confirmedLength);
        confirmedLength += entry.getLengthChange();
        localLength += change.getLengthChange();
    }

    @Override
    public Delta revertEdits(List<Delta> pendingEdits) {
        localLength = confirmedLength;
        return Delta.EMPTY;
    }

    @Override
    public int getLength() {
        return localLength;
    }

    @Override
    public boolean contradictsChecksum(int checksum) {
        return false;
    }
}
