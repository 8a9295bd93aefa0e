package dev.lattice.simulation.fault;

import dev.lattice.testkit.SimulatedCoordinator;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Every fault that the simulator injects, with the longest delay that it may cause when it is the only one. */
@SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
public enum Fault {
    NONE(Damage.NONE, 200, target -> () -> {}),
    CLOCK_STEP(Damage.NONE, 200, ProcessFaults::stepClocks),
    COORDINATOR_OUTAGE(Damage.NONE, 200, NetworkFaults::stopCoordinators),
    COORDINATOR_PARTITION(Damage.NONE, 200, NetworkFaults::partitionSequencerFromCoordinators),
    PLACEMENT_KILL(
            Damage.NONE, 200, target -> ProcessFaults.killHost(target.cluster().getPlacement())),
    PLACEMENT_PAUSE(
            Damage.NONE, 200, target -> ProcessFaults.pauseHost(target.cluster().getPlacement())),
    STALLED_READER(Damage.NONE, 200, ProcessFaults::stallReader),
    SEQUENCER_STOP(Damage.RESTART, 200, target -> ProcessFaults.stopHost(target.sequencer())),
    SEQUENCER_ADDITION(Damage.NONE, 200, MembershipFaults::addSequencer),
    SEQUENCER_DRAIN(Damage.NONE, 200, MembershipFaults::drainSequencer),
    SHARD_MOVE(Damage.NONE, 200, MembershipFaults::moveShard),
    LEVEL_RAISE(Damage.NONE, 200, MembershipFaults::raiseFeatureLevel),
    CELL_CONVERSION(Damage.NONE, 200, CellFaults::convertCluster),
    CELL_ADDITION(Damage.NONE, 200, CellFaults::addCell),
    CELL_REMOVAL(Damage.NONE, 200, CellFaults::removeCell),
    PARTITION_FROM_ONE_PEER(Damage.NONE, 200, NetworkFaults::partitionSequencerFromOnePeer),
    GATEWAY_DRAIN(Damage.NONE, 200, target -> ProcessFaults.stopHost(target.gateway())),

    SEQUENCER_KILL(Damage.RESTART, 1_000, target -> ProcessFaults.killHost(target.sequencer())),
    EMPTY_DISK(Damage.DATA_LOSS, 1_000, DiskFaults::eraseDisk),
    OLD_DISK(Damage.DATA_LOSS, 1_000, DiskFaults::restoreOldDisk),
    CORRUPT_JOURNAL(Damage.DATA_LOSS, 1_000, DiskFaults::corruptJournal),
    SEQUENCER_RESTART(Damage.RESTART, 1_000, ProcessFaults::restartSequencer),
    CONNECTION_RESET(Damage.NONE, 1_000, NetworkFaults::resetConnections),
    GATEWAY_KILL(Damage.NONE, 1_000, target -> ProcessFaults.killHost(target.gateway())),

    CELL_GATEWAYS_KILL(Damage.NONE, 1_000, CellFaults::killGateways),

    SEQUENCER_PAUSE(Damage.NONE, 3_000, target -> ProcessFaults.pauseHost(target.sequencer())),
    SEQUENCER_ISOLATION(Damage.NONE, 3_000, NetworkFaults::isolateSequencer),
    POWER_LOSS(Damage.RESTART, 3_000, ProcessFaults::cutPower),
    MACHINE_LOSS(Damage.MACHINE_LOSS, 3_000, MembershipFaults::destroySequencer),
    STALLED_DISK(Damage.NONE, 3_000, DiskFaults::stallDisk),
    BLOCKED_OUTPUT(Damage.NONE, 3_000, NetworkFaults::blockSequencerOutput),
    BLOCKED_INPUT(Damage.NONE, 3_000, NetworkFaults::blockSequencerInput),
    PARTITION_FROM_PEERS(Damage.NONE, 3_000, NetworkFaults::partitionSequencerFromPeers),
    PARTITION_FROM_GATEWAYS(Damage.NONE, 3_000, NetworkFaults::partitionSequencerFromGateways),
    CORRUPT_STORE(Damage.DATA_LOSS, 3_000, DiskFaults::corruptStore),
    FULL_DISK(Damage.NONE, 3_000, DiskFaults::fillDisk),

    ZONE_ISOLATION(Damage.NONE, 4_000, ZoneFaults::isolateZone),
    ZONE_PARTITION(Damage.NONE, 4_000, ZoneFaults::partitionZoneFromServers),

    PARTITION_FROM_ONE_GATEWAY(Damage.NONE, 10_000, NetworkFaults::partitionSequencerFromOneGateway),
    CLUSTER_SPLIT(Damage.NONE, 10_000, NetworkFaults::splitCluster),
    BLOCKED_SERVER_ROUTE(Damage.NONE, 10_000, NetworkFaults::blockServerRoute),
    BLOCKED_EDITOR_ROUTE(Damage.NONE, 10_000, NetworkFaults::blockEditorRoute),
    /** An idle reader leaves within 3.3 s, and then resumes. */
    GATEWAY_PAUSE(Damage.NONE, 3_500, target -> ProcessFaults.pauseHost(target.gateway())),
    GATEWAY_PARTITION(Damage.NONE, 10_000, NetworkFaults::partitionGatewayFromSequencers),
    CELL_GATEWAYS_POWER_LOSS(Damage.NONE, 10_000, CellFaults::cutGatewayPower),
    CELL_GATEWAYS_PARTITION(Damage.NONE, 10_000, CellFaults::partitionGatewaysFromSequencers),

    COORDINATOR_DELAY(Damage.NONE, 200, target -> SlowFaults.delayHost(target, SimulatedCoordinator.HOST)),
    SEQUENCER_STARVATION(Damage.SLOWNESS, 3_000, target -> SlowFaults.starveHost(target, target.sequencer())),
    SEQUENCER_DELAY(
            Damage.SLOWNESS,
            1_000,
            target -> SlowFaults.delayHost(target, target.sequencer().getName())),
    SLOW_DISK(Damage.SLOWNESS, 1_000, SlowFaults::slowDownDisk),
    GATEWAY_STARVATION(Damage.SLOWNESS, 3_000, target -> SlowFaults.starveHost(target, target.gateway())),
    GATEWAY_DELAY(
            Damage.SLOWNESS,
            1_000,
            target -> SlowFaults.delayHost(target, target.gateway().getName())),
    SEQUENCER_PACKET_LOSS(Damage.NONE, 3_000, target -> SlowFaults.dropPackets(target, target.sequencer())),
    GATEWAY_PACKET_LOSS(Damage.NONE, 3_000, target -> SlowFaults.dropPackets(target, target.gateway())),
    SEQUENCER_STALLS(Damage.STALLS, 1_500, target -> SlowFaults.stallHost(target, target.sequencer())),
    GATEWAY_STALLS(Damage.STALLS, 1_500, target -> SlowFaults.stallHost(target, target.gateway())),
    ALL_SEQUENCERS_KILL(Damage.RESTART, 0, ProcessFaults::killAllSequencers),
    TOTAL_POWER_LOSS(Damage.RESTART, 0, ProcessFaults::cutAllPower),
    NETWORK_DELAY(Damage.NONE, 0, NetworkFaults::delayNetwork),
    SLOW_EDITOR_LINK(Damage.NONE, 0, NetworkFaults::limitEditorBandwidth),
    EDITOR_ISOLATION(Damage.NONE, 0, NetworkFaults::isolateEditor),
    STALLED_TYPIST(Damage.NONE, 0, ProcessFaults::stallTypist);

    /** What a fault does to replicas, which decides whether the {@link FailureModel} allows it. */
    enum Damage {
        NONE,
        /** None, but the node must lose its work. */
        SLOWNESS,
        /** As {@link #SLOWNESS}, but it takes longer to notice. */
        STALLS,
        /** The node may come back unverified. */
        RESTART,
        DATA_LOSS,
        MACHINE_LOSS
    }

    final Damage damage;
    final Function<FaultTarget, Runnable> injection;
    private final int maxDelayMillis;

    /** A {@code maxDelayMillis} of 0 means that users wait for as long as the fault lasts. */
    Fault(Damage damage, int maxDelayMillis, Function<FaultTarget, Runnable> injection) {
        this.damage = damage;
        this.maxDelayMillis = maxDelayMillis;
        this.injection = injection;
    }

    public static List<Fault> listTimeBoundedFaults() {
        return Stream.of(values()).filter(fault -> fault.maxDelayMillis > 0).toList();
    }

    public Duration getMaxDelay() {
        return Duration.ofMillis(maxDelayMillis);
    }

    /** Returns after how long delays must be those of steady state although the fault lasts, if they must. */
    public Optional<Duration> getEvictionTime() {
        return switch (damage) {
            case SLOWNESS -> Optional.of(Duration.ofSeconds(5));
            case STALLS -> Optional.of(Duration.ofSeconds(15));
            default -> Optional.empty();
        };
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
