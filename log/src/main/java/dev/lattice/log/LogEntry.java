package dev.lattice.log;

/** An entry of a shard log. The log's own epoch-start entries have an empty payload and are never passed to its user. */
public record LogEntry(long epoch, long index, byte[] payload) {}
