package dev.lattice.log.transport;

import dev.lattice.protocol.codec.MalformedDataException;

/** A message about one shard. */
public interface ShardMessage {
    int shard();

    /** Rejects a message whose shard does not exist. */
    static void checkShard(Object message, int shardCount) {
        if (message instanceof ShardMessage shardMessage && shardMessage.shard() >= shardCount) {
            throw new MalformedDataException(
                    "shard=%d must be less than shardCount=%d".formatted(shardMessage.shard(), shardCount));
        }
    }
}
