/**
 * The fenced, replicated log. {@link dev.lattice.log.LogNode} is the entry point.
 *
 * <ul>
 *   <li>{@code storage}: replicas, the group commit, background apply, compaction and recovery
 *   <li>{@code cluster}: registration and the proof of a current disk, shard records, the node's health
 *   <li>{@code witness}: what other machines have seen of a node, which exposes its rollback to a snapshot
 *   <li>{@code transport}: replication links, heartbeats and their messages
 *   <li>{@code transfer}: catch-up and shard copies, on separate links
 *   <li>{@code shard}: leases, claims, takeover, replication, handover and membership changes
 *   <li>{@code disk} and {@code rocksdb}: the implementations of the storage interfaces
 * </ul>
 *
 * <p>An append passes through {@code Ownership.appendEntry}, {@code GroupCommit}, {@code FollowerProgress.sendEntries},
 * {@code Follower.handleAppend} on each peer, and {@code Ownership.advanceCommitIndex}.
 */
package dev.lattice.log;
