package dev.lattice.loadgen.generator;

import dev.lattice.loadgen.check.TypingRecord;
import dev.lattice.loadgen.measure.Counter;
import dev.lattice.loadgen.typing.Keystroke;
import dev.lattice.loadgen.typing.KeystrokeSchedule;
import dev.lattice.loadgen.typing.KeystrokeSource;
import dev.lattice.loadgen.workload.DocumentGroup;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One typist's keystrokes in a run, in an open loop: each has its time, whether or not the server has kept up. */
final class Keyboard {
    final TypingRecord record;

    private final GeneratorLoop loop;
    private final KeystrokeSource source;
    private final KeystrokeSchedule schedule;
    private final long endNanos;

    Keyboard(
            GeneratorLoop loop,
            DocumentGroup group,
            double keysPerSecond,
            TypingRecord record,
            SplittableRandom random) {
        this.loop = loop;
        this.record = record;
        source = new KeystrokeSource(random.split(), group, record);
        long warmupSeconds = loop.plan.workload().warmupSeconds();
        long startNanos =
                group.causesOverload() ? TimeUnit.SECONDS.toNanos(warmupSeconds + group.overloadStartSecond()) : 0;
        endNanos = group.causesOverload()
                ? Math.min(loop.getStopNanos(), TimeUnit.SECONDS.toNanos(warmupSeconds + group.overloadEndSecond()))
                : loop.getStopNanos();
        schedule = new KeystrokeSchedule(random, keysPerSecond, startNanos);
        if (warmupSeconds > 1 && !group.causesOverload()) {
            // A document's first edit loads its snapshot, which must not look like the effect of a later fault.
            schedule.ensureKeystrokeBefore(TimeUnit.SECONDS.toNanos(warmupSeconds - 1));
        }
    }

    OptionalLong findNextNanos() {
        return schedule.getNextNanos() < endNanos ? OptionalLong.of(schedule.getNextNanos()) : OptionalLong.empty();
    }

    void consumeDueKeystrokes(long dueNanos, Consumer<Keystroke> typeKey) {
        schedule.consumeDueKeystrokes(Math.min(dueNanos, endNanos - 1), scheduledNanos -> {
            loop.measurements.addCount(Counter.KEYSTROKES, loop.isMeasured(scheduledNanos) ? 1 : 0);
            typeKey.accept(source.drawKeystroke(scheduledNanos));
        });
    }
}
