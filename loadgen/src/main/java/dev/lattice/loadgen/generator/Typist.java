package dev.lattice.loadgen.generator;

import dev.lattice.client.ReceivedEntry;
import dev.lattice.loadgen.check.TypingRecord;
import dev.lattice.loadgen.measure.Counter;
import dev.lattice.loadgen.typing.KeystrokeSchedule;
import dev.lattice.loadgen.typing.TypingModel;
import dev.lattice.loadgen.workload.DocumentGroup;
import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** A client that types in an open loop: each keystroke has its time, whether or not the server has kept up. */
final class Typist extends SimulatedClient {
    /** More often than an editor, which also answers each new participant, so that a newcomer soon lists everyone. */
    private static final int KEYSTROKES_PER_PRESENCE = 20;

    private final DocumentGroup group;
    private final TypingRecord record;
    private final TypingModel model;
    private final KeystrokeSchedule schedule;
    private final long endNanos;
    private long keystrokeCount;

    Typist(
            GeneratorLoop loop,
            ActiveDocument document,
            TypingRecord record,
            SplittableRandom random,
            boolean keepsCopy) {
        super(
                loop,
                record.getUser(),
                document.getShare().documentId(),
                document.getShare().group().gateways(),
                keepsCopy);
        this.record = record;
        group = document.getShare().group();
        model = new TypingModel(random.split(), group, record, client::submit);
        long warmupSeconds = loop.plan.workload().warmupSeconds();
        long startNanos =
                group.causesOverload() ? TimeUnit.SECONDS.toNanos(warmupSeconds + group.overloadStartSecond()) : 0;
        endNanos = group.causesOverload()
                ? Math.min(loop.getStopNanos(), TimeUnit.SECONDS.toNanos(warmupSeconds + group.overloadEndSecond()))
                : loop.getStopNanos();
        schedule = new KeystrokeSchedule(random, group.keysPerSecond(), startNanos);
        if (warmupSeconds > 1 && !group.causesOverload()) {
            // A document's first edit loads its snapshot, which must not look like the effect of a later fault.
            schedule.ensureKeystrokeBefore(TimeUnit.SECONDS.toNanos(warmupSeconds - 1));
        }
    }

    /** Call it once the content has arrived and the clock is set. Keystrokes that are already due follow at once. */
    void scheduleKeystroke() {
        if (schedule.getNextNanos() < endNanos) {
            loop.scheduleDuringTyping(schedule.getNextNanos(), this::typeDueKeys);
        }
    }

    @Override
    public void onSnapshot(long seq, Delta content) {
        model.handleSnapshot(content);
        super.onSnapshot(seq, content);
    }

    @Override
    public void onEntry(ReceivedEntry entry) {
        super.onEntry(entry);
        if (entry.isOwn()) {
            record.addAcknowledgement(entry.getSeq());
        } else {
            model.handleRemoteEdit(entry.getChange());
        }
    }

    private void typeDueKeys() {
        schedule.consumeDueKeystrokes(Math.min(loop.getElapsedNanos(), endNanos - 1), this::typeKey);
        if (!isStopped()) {
            scheduleKeystroke();
        }
    }

    private void typeKey(long scheduledNanos) {
        if (isStopped()) {
            return;
        }
        if (group.latencyBound() != DocumentGroup.LatencyBound.NEVER) {
            loop.recordLag(scheduledNanos);
        }
        loop.measurements.addCount(Counter.KEYSTROKES, loop.isMeasured(scheduledNanos) ? 1 : 0);
        try {
            model.typeKey(scheduledNanos);
            if (group.sendsPresence() && keystrokeCount++ % KEYSTROKES_PER_PRESENCE == 0) {
                client.getPresence().setSelection(model.getCaret(), model.getCaret());
            }
        } catch (InvalidDeltaException | IllegalStateException exception) {
            addError("could not type: " + exception.getMessage());
            client.close();
        }
    }
}
