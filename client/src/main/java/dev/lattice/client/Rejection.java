package dev.lattice.client;

import dev.lattice.ot.Delta;
import java.util.List;

/**
 * Edits that the server refused permanently, and that the client has removed from its copy.
 *
 * @param clientId the closed ID; the client continues under a new one, from {@code clientSeq} 1
 * @param lastClientSeq the last saved edit of {@code clientId}
 * @param edits the unsaved edits; in this order they apply to the reverted copy
 * @param revertChange the change that removed them from the copy
 */
public record Rejection(
        String code, String message, String clientId, long lastClientSeq, List<Delta> edits, Delta revertChange) {}
