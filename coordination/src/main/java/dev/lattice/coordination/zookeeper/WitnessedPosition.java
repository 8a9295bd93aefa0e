package dev.lattice.coordination.zookeeper;

/**
 * What a coordinator has told its peers about its disk.
 *
 * @param stopped whether it has shut down cleanly at {@code position}, so that it acknowledged nothing later
 */
public record WitnessedPosition(MemberAddress member, SyncedPosition position, boolean stopped) {}
