package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.store.DocumentReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Follows junctions through the entries after their merge. At its first keys, a typist's new word equals a prefix of the next one. */
final class JunctionTracker {
    /** A junction is a conflict after this long without an edit. */
    static final long QUIET_MILLIS = 3000;

    /** So it is this long after its merge. */
    static final long MAX_AGE_MILLIS = 10_000;

    private static final class TrackedJunction {
        final int passageStart;
        Junction junction;
        long deadlineMillis;

        TrackedJunction(int passageStart, Junction junction) {
            this.passageStart = passageStart;
            this.junction = junction;
        }
    }

    private final List<TrackedJunction> trackedJunctions = new ArrayList<>();
    private final Document content;
    private final CostMeter meter;
    private long mergeTimeMillis;

    JunctionTracker(Document merged, CostMeter meter) {
        content = merged.createSnapshot();
        this.meter = meter;
    }

    void addJunction(Passage passage, Junction junction) {
        trackedJunctions.add(new TrackedJunction(passage.start(), junction));
    }

    /** Returns the starts of the passages with a junction that no entry after {@code mergedSeq} has separated in time. Blocks. */
    Set<Integer> findFusedPassages(DocumentReader reader, long mergedSeq) {
        if (!trackedJunctions.isEmpty()) {
            reader.visitEntries(mergedSeq - 1, reader.readHead().seq(), (seq, entry) -> {
                if (seq == mergedSeq) {
                    mergeTimeMillis = entry.timeMillis();
                    trackedJunctions.forEach(tracked -> tracked.deadlineMillis = mergeTimeMillis + QUIET_MILLIS);
                } else if (entry.timeMillis() < getDeadlineMillis()
                        && entry.timeMillis() > mergeTimeMillis - MAX_AGE_MILLIS) {
                    applyEntry(entry);
                } else {
                    return false;
                }
                return true;
            });
        }
        return trackedJunctions.stream().map(tracked -> tracked.passageStart).collect(Collectors.toSet());
    }

    /** Returns the entry time until which a further entry can separate a remaining junction, or 0. */
    long getDeadlineMillis() {
        return trackedJunctions.stream()
                .mapToLong(tracked -> tracked.deadlineMillis)
                .max()
                .orElse(0);
    }

    private void applyEntry(Entry entry) {
        Delta delta = DeltaCodec.decode(entry.delta());
        List<TextChange> changes = TextChange.listChanges(delta);
        meter.addCost(entry.delta().length + (long) trackedJunctions.size() * delta.getComponentCount());
        DeltaCosts.applyDelta(content, delta, meter);
        trackedJunctions.removeIf(tracked -> {
            Junction junction = tracked.junction;
            tracked.junction = new Junction(
                    delta.transformPosition(junction.firstIndex(), true),
                    delta.transformPosition(junction.lastIndex(), false),
                    junction.endsOnEdit());
            if (entry.timeMillis() >= tracked.deadlineMillis
                    || changes.stream()
                            .noneMatch(change ->
                                    change.start() <= junction.lastIndex() && junction.firstIndex() <= change.end())) {
                return false;
            }
            tracked.deadlineMillis = Math.min(entry.timeMillis() + QUIET_MILLIS, mergeTimeMillis + MAX_AGE_MILLIS);
            return junction.endsOnEdit() || tracked.junction.hasBoundary(new DocumentText(content, meter));
        });
    }
}
