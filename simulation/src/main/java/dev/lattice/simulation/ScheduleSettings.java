package dev.lattice.simulation;

import dev.lattice.client.ClientSettings;
import dev.lattice.coordination.placement.PlacementSettings;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.log.LogSettings;
import dev.lattice.sequencer.SequencerSettings;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The cluster and the workload of one schedule.
 *
 * @param keystrokeInterval the mean time between two edits of one editor
 * @param erraticEditors whether editors also send invalid edits, reconnect, and close with unsaved edits
 */
public record ScheduleSettings(
        int sequencerCount,
        int gatewayCount,
        int shardCount,
        int documentCount,
        int editorCount,
        Duration keystrokeInterval,
        int windowSize,
        boolean erraticEditors,
        Duration maxNetworkDelay,
        Duration maxDiskDelay,
        int sendBufferBytes,
        LogSettings log,
        SequencerSettings sequencer,
        PlacementSettings placement,
        UserLimits userLimits,
        Deployment deployment) {
    private static final SequencerSettings SMALL_SEQUENCER = new SequencerSettings(1, 100, 24, 150, 12, 1 << 16, 120);

    public Duration getUploadTimeout() {
        return Duration.ofMillis(sequencer.uploadTimeoutMillis());
    }

    /** Returns fast links and disks with the production limits but for the upload timeout, under which the time bounds apply. */
    static ScheduleSettings pickRealisticSettings(RandomGenerator random, Deployment deployment) {
        return pickRealisticSettings(
                random, deployment, random.nextInt(3, 6), random.nextInt(deployment.cellCount() > 1 ? 1 : 2, 4));
    }

    static ScheduleSettings pickRealisticSettings(
            RandomGenerator random, Deployment deployment, int sequencerCount, int gatewayCount) {
        return new ScheduleSettings(
                sequencerCount,
                gatewayCount,
                random.nextInt(1, 5),
                random.nextInt(1, 3),
                4,
                Duration.ofMillis(random.nextInt(200, 600)),
                ClientSettings.MAX_WINDOW_SIZE,
                false,
                Duration.ofMillis(2),
                Duration.ofMillis(2),
                8 << 10,
                pickLogSettings(random, 4096),
                SequencerSettings.DEFAULT.withUploadTimeout(pickUploadTimeout(random)),
                PlacementSettings.DEFAULTS.withReplaceAfter(Duration.ofSeconds(12)),
                UserLimits.DEFAULT,
                deployment);
    }

    static ScheduleSettings pickRealisticSettings(RandomGenerator random) {
        return pickRealisticSettings(random, Deployment.DEFAULT);
    }

    /** Returns one shard with the production limits, two gateways, and no workload. */
    static ScheduleSettings createSmallestSettings(int featureLevel) {
        return new ScheduleSettings(
                3,
                2,
                1,
                0,
                0,
                Duration.ZERO,
                ClientSettings.MAX_WINDOW_SIZE,
                false,
                Duration.ofMillis(1),
                Duration.ofMillis(1),
                1 << 20,
                LogSettings.DEFAULT,
                SequencerSettings.DEFAULT,
                PlacementSettings.DEFAULTS,
                UserLimits.DEFAULT,
                new Deployment(1, false, featureLevel));
    }

    /** Returns slow links and disks, and limits so small that eviction, refusals and shard copies are frequent. */
    static ScheduleSettings pickStressSettings(RandomGenerator random, Deployment deployment) {
        return new ScheduleSettings(
                Math.max(3, random.nextInt(2, 6)),
                random.nextInt(1, 4),
                random.nextInt(1, 4),
                random.nextInt(1, 4),
                random.nextInt(3, 6),
                Duration.ofMillis(random.nextInt(100, 600)),
                random.nextBoolean() ? ClientSettings.MAX_WINDOW_SIZE : random.nextInt(1, 4),
                true,
                Duration.ofMillis(1L << random.nextInt(6)),
                Duration.ofMillis(1L << random.nextInt(6)),
                512 << random.nextInt(8),
                pickLogSettings(random, 512 << random.nextInt(4)),
                pickSequencerSettings(random),
                new PlacementSettings(Duration.ofSeconds(random.nextInt(6, 10)), Duration.ofSeconds(1), 64, 8, 8),
                random.nextInt(8) == 0 ? new UserLimits(100, 25) : UserLimits.DEFAULT,
                deployment);
    }

    /** A detector takes from a few kilobytes, so a budget of 4 to 256 KiB discards it after some of its tasks, and that of 0 after all. */
    private static SequencerSettings pickSequencerSettings(RandomGenerator random) {
        boolean isSmall = random.nextBoolean();
        Duration uploadTimeout = pickUploadTimeout(random);
        long timeoutFactor = uploadTimeout.toMillis() / 250;
        return (isSmall
                        ? SMALL_SEQUENCER
                        : SequencerSettings.DEFAULT.withConflictBytes(4096 * timeoutFactor * timeoutFactor))
                .withUploadTimeout(uploadTimeout);
    }

    /** Shorter than many faults, so that expiries race with uploads that are still in progress. */
    private static Duration pickUploadTimeout(RandomGenerator random) {
        return Duration.ofMillis(250L << random.nextInt(4));
    }

    private static LogSettings pickLogSettings(RandomGenerator random, int batchBytes) {
        return LogSettings.DEFAULT.withCompaction(
                TimeUnit.MILLISECONDS.toNanos(random.nextInt(100, 1000)),
                TimeUnit.MILLISECONDS.toNanos(random.nextInt(500, 4000)),
                TimeUnit.SECONDS.toNanos(1L << random.nextInt(5)),
                batchBytes);
    }
}
