package dev.lattice.loadgen.check;

import java.util.List;

/** What the clients of one generator sent and received on one document. */
public record DocumentHistory(String documentId, List<ClientHistory> clients, List<TypingRecord> typists) {}
