package dev.lattice.simulation.cluster;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEntry;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.List;
import java.util.function.BiConsumer;

/** Reports each entry, with its shard, before {@code applier} applies it. */
record ObservedApplier(EntryApplier applier, BiConsumer<Integer, LogEntry> recordCommit) implements EntryApplier {
    @Override
    public void applyEntries(int shard, List<LogEntry> entries, KeyValueReader store, WriteBatch batch) {
        entries.forEach(entry -> recordCommit.accept(shard, entry));
        applier.applyEntries(shard, entries, store, batch);
    }

    @Override
    public void applyDespiteDamage(int shard, List<LogEntry> entries, KeyValueReader store, WriteBatch batch) {
        entries.forEach(entry -> recordCommit.accept(shard, entry));
        applier.applyDespiteDamage(shard, entries, store, batch);
    }

    @Override
    public void checkValue(KeyValueReader.KeyValue value) {
        applier.checkValue(value);
    }

    @Override
    public byte[] getPartitionPrefix(byte[] key) {
        return applier.getPartitionPrefix(key);
    }

    @Override
    public List<byte[]> listChangedPartitions(int shard, LogEntry entry) {
        return applier.listChangedPartitions(shard, entry);
    }
}
