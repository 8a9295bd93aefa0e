package dev.lattice.protocol.cluster;

import java.util.List;

/** Where placement wants a shard. Advisory: the shard's owner moves the {@link ShardRecord} toward it. */
public record ShardPlan(int shard, String preferredOwner, List<String> targetReplicas) {}
