package dev.lattice.loadgen.check;

import java.util.List;

/**
 * What the clients of one generator sent and received on one document.
 *
 * @param overlapsDeletes whether typists delete each other's text
 */
public record DocumentHistory(
        String documentId, List<ClientHistory> clients, List<TypingRecord> typists, boolean overlapsDeletes) {}
