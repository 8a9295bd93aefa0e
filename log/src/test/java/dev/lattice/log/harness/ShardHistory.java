package dev.lattice.log.harness;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The committed entries of one shard, as all owners reported them. It fails when one changes or vanishes. */
public final class ShardHistory {
    private final int shard;
    private final List<RecordedEntry> entries = new ArrayList<>();
    private final TreeMap<Long, Integer> initialCountByEpoch = new TreeMap<>();
    private final TreeMap<Long, Integer> committedCountByEpoch = new TreeMap<>();

    ShardHistory(int shard) {
        this.shard = shard;
    }

    public List<RecordedEntry> getEntries() {
        return List.copyOf(entries);
    }

    public int getEntryCount() {
        return entries.size();
    }

    /** Returns the highest epoch that was served, or 0. */
    public long getServedEpoch() {
        return initialCountByEpoch.isEmpty() ? 0 : initialCountByEpoch.lastKey();
    }

    /** Forgets everything, before a forced recovery that is allowed to lose entries. */
    public void clear() {
        entries.clear();
        initialCountByEpoch.clear();
        committedCountByEpoch.clear();
    }

    void recordServingStart(long epoch, List<RecordedEntry> log) {
        if (initialCountByEpoch.put(epoch, log.size()) != null) {
            throw new AssertionError("epoch=%d of shard=%d was served twice".formatted(epoch, shard));
        }
        for (int offset = 0; offset < log.size(); offset++) {
            recordCommit(epoch, offset, log.get(offset));
        }
        committedCountByEpoch.headMap(epoch).keySet().forEach(this::checkSuccessors);
    }

    void recordCommit(long epoch, int offset, RecordedEntry entry) {
        if (offset == entries.size()) {
            entries.add(entry);
        } else if (!entries.get(offset).equals(entry)) {
            throw new AssertionError("epoch=%d of shard=%d committed %s in place of %s"
                    .formatted(epoch, shard, entry, entries.get(offset)));
        }
        committedCountByEpoch.put(epoch, offset + 1);
        checkSuccessors(epoch);
    }

    private void checkSuccessors(long epoch) {
        int committedCount = committedCountByEpoch.getOrDefault(epoch, 0);
        initialCountByEpoch.tailMap(epoch, false).forEach((laterEpoch, initialCount) -> {
            if (initialCount < committedCount) {
                throw new AssertionError("epoch=%d of shard=%d began with %d entries, but epoch=%d committed %d"
                        .formatted(laterEpoch, shard, initialCount, epoch, committedCount));
            }
        });
    }
}
