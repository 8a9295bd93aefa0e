package dev.lattice.archive.cluster;

import java.io.IOException;

/** Blocking work on one shard. */
public interface ShardTask<T> {
    T processShard(int shard) throws IOException, InterruptedException;
}
