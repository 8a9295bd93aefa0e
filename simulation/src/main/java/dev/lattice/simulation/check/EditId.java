package dev.lattice.simulation.check;

import dev.lattice.store.ClientKey;

/** The identity of one edit of a document. */
public record EditId(ClientKey client, long clientSeq) {}
