package dev.lattice.client;

import dev.lattice.ot.Delta;
import java.util.List;

/**
 * What a client keeps of the content. It has two versions: the <em>confirmed</em> one is the fold of the entries
 * received, and the <em>local</em> one adds the pending edits. A method that throws {@link InvalidDeltaException}
 * leaves the local version unchanged.
 */
public interface DocumentCopy {
    /** Replaces both versions. */
    void loadContent(Delta content);

    /** Validates a new edit, and applies it to the local version. */
    void applyLocalEdit(Delta edit);

    /** Applies {@code entry} to the confirmed version, and {@code change}, its transformed form, to the local one. */
    void applyEntry(Delta entry, Delta change, boolean hasPendingEdits);

    /** Resets the local version to the confirmed one, and returns that change. */
    Delta revertEdits(List<Delta> pendingEdits);

    /** Returns the length of the local version. */
    int getLength();

    /** Returns true if the confirmed version is known to have another checksum. */
    boolean contradictsChecksum(int checksum);
}
