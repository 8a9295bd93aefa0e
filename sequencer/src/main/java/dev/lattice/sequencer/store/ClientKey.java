package dev.lattice.sequencer.store;

/** Identifies one sequence of edits to a document. Two users may choose the same {@code clientId}. */
public record ClientKey(String user, String clientId) {}
