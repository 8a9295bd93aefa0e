package dev.lattice.coordination.zookeeper;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Tells the peers this member's position while its server runs. Each has a thread, so a silent one delays no other.
 *
 * <p>A serving member does not repeat a position that was delivered. A peer that has forgotten it becomes a witness again
 * only after an election or a write, and both change the position of every serving member.
 */
final class PositionSender {
    private static final long INTERVAL_MILLIS = 250;
    private static final long STOP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final MemberAddress self;
    private final MemberMarker marker;
    private final ControlClient controlClient;
    private final Map<MemberAddress, ScheduledExecutorService> executorsByPeer = new LinkedHashMap<>();
    private final Map<MemberAddress, WitnessedPosition> deliveredPositions = new ConcurrentHashMap<>();
    private final BooleanSupplier isServing;

    PositionSender(
            Ensemble ensemble,
            MemberAddress self,
            MemberMarker marker,
            ControlClient controlClient,
            BooleanSupplier isServing) {
        this.isServing = isServing;
        this.self = self;
        this.marker = marker;
        this.controlClient = controlClient;
        for (MemberAddress peer : ensemble.members()) {
            if (!peer.equals(self)) {
                ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
                        new DefaultThreadFactory("coordinator-witness", true));
                executorsByPeer.put(peer, executor);
                executor.scheduleWithFixedDelay(
                        () -> sendPosition(peer, false), 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            }
        }
    }

    /** Sends the final position, which stands in for a marker that does not outlive the machine. Stop the server first. */
    void finish() throws InterruptedException {
        boolean positionKnown = marker.readPosition().isPresent();
        executorsByPeer.forEach((peer, executor) -> {
            executor.execute(() -> sendPosition(peer, positionKnown));
            executor.shutdown();
        });
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT_NANOS;
        for (ScheduledExecutorService executor : executorsByPeer.values()) {
            executor.awaitTermination(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private void sendPosition(MemberAddress peer, boolean stopped) {
        var position = new WitnessedPosition(self, marker.readPosition().orElse(SyncedPosition.START), stopped);
        boolean isRedundant = isServing.getAsBoolean() && position.equals(deliveredPositions.get(peer));
        if (!isRedundant && controlClient.trySendPosition(peer, position)) {
            deliveredPositions.put(peer, position);
        }
    }
}
