package dev.lattice.store;

import dev.lattice.ot.Document;

/** A document's content at {@code seq}. Threads share it, so they edit only snapshots of {@code content}. */
public record DocumentVersion(long seq, Document content) {}
