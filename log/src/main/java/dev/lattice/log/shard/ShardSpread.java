package dev.lattice.log.shard;

import java.util.List;

/** Chooses the next owner of a shard, such that the shards of one node spread evenly over the candidates. */
final class ShardSpread {
    private ShardSpread() {}

    /** Returns {@code preferredOwner} if it is a candidate, else another candidate, else an empty string. */
    static String chooseNode(int shard, String preferredOwner, List<String> candidates) {
        if (candidates.isEmpty()) {
            return "";
        }
        if (candidates.contains(preferredOwner)) {
            return preferredOwner;
        }
        // The shards of one owner are often an arithmetic progression, which a plain remainder would not spread.
        long hash = (shard * 0x9E3779B97F4A7C15L) >>> 32;
        return candidates.get((int) ((hash * candidates.size()) >>> 32));
    }
}
