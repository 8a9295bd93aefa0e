package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.OutlineCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.store.ClientKey;
import dev.lattice.store.DocumentReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Replays the log over an original, as its client did. That verifies it, and yields what each side changed in the base. */
final class BatchReplay {
    /**
     * A verified original.
     *
     * @param lastSeq the entry of its last edit
     * @param mine its edits, which apply to version {@code baseSeq}
     * @param theirs the other clients' entries through {@code lastSeq}, which apply to that version too
     * @param myIndexes from the base with {@code mine} to version {@code lastSeq}
     * @param theirIndexes from the base with {@code theirs} to that version
     */
    record Batch(
            ClientKey client,
            long baseSeq,
            long lastSeq,
            Delta mine,
            Delta theirs,
            IndexMap myIndexes,
            IndexMap theirIndexes) {}

    /** Finding and decoding the stored chunk of an entry. */
    private static final int SEEK_COST = 10_000;

    private final ClientKey client;
    private final Original original;
    private final CostMeter meter;
    private final List<Delta> outlines = new ArrayList<>();
    private final List<Delta> transformedOutlines;
    private final Composition mine = new Composition();
    private final Composition theirs = new Composition();

    /** The remote entries as the client applied them, after all edits of the batch. */
    private final Composition receivedChanges = new Composition();

    /** Reverts the logged edits of the batch, so that a later remote entry can be expressed without them. */
    private Delta reversal = Delta.EMPTY;

    private int loggedCount;
    private long lastSeq;

    /** Throws like {@link OutlineCodec#decode}. */
    BatchReplay(ClientKey reporter, Original original, CostMeter meter) {
        client = original.clientId().isEmpty() ? reporter : new ClientKey(reporter.user(), original.clientId());
        this.original = original;
        this.meter = meter;
        int remainingLength = Schema.MAX_DOCUMENT_LENGTH;
        for (Original.Edit edit : original.edits()) {
            meter.addCost(1L + edit.outline().length);
            // A component can have one byte.
            meter.addBytes((long) DeltaCosts.BYTES_PER_COMPONENT * (1 + edit.outline().length));
            Delta outline = OutlineCodec.decode(edit.outline(), remainingLength);
            remainingLength -= outline.getInsertedLength();
            meter.addCost(outline.getInsertedLength());
            meter.addBytes(outline.getInsertedLength());
            outlines.add(outline);
        }
        transformedOutlines = new ArrayList<>(outlines);
    }

    /** The result is empty unless the original transforms to entries of its client through {@code maxSeq}. Of one that {@code isProvisional}, the batch has only the edits that are logged by then. */
    Optional<Batch> replayEntries(DocumentReader reader, long maxSeq, boolean isProvisional) {
        if (outlines.isEmpty() || original.baseSeq() < 1 || original.baseSeq() >= maxSeq) {
            return Optional.empty();
        }
        meter.addCost(SEEK_COST);
        reader.visitEntries(original.baseSeq(), maxSeq, this::addEntry);
        if (loggedCount < outlines.size() && isProvisional && lastSeq == maxSeq) {
            // The received changes were transformed past the unlogged edits too, so their indexes are wrong.
            var logged = new Original(
                    original.baseSeq(),
                    original.firstClientSeq(),
                    original.edits().subList(0, loggedCount));
            return new BatchReplay(client, logged, meter).replayEntries(reader, maxSeq, false);
        }
        return loggedCount < outlines.size()
                ? Optional.empty()
                : Optional.of(new Batch(
                        client,
                        original.baseSeq(),
                        lastSeq,
                        mine.finish(),
                        theirs.finish(),
                        IndexMap.fromDelta(receivedChanges.finish()),
                        IndexMap.fromDelta(reversal).createInverse()));
    }

    private boolean addEntry(long seq, Entry entry) {
        Delta logged = DeltaCodec.decode(entry.delta());
        meter.addCost(entry.delta().length);
        if (!client.isAuthorOf(entry)) {
            addRemoteEntry(logged);
            return true;
        }
        if (entry.clientSeq() != original.firstClientSeq() + loggedCount || !matchesOutline(logged)) {
            return false;
        }
        mine.addDelta(fillOutline(outlines.get(loggedCount), logged));
        int deletedLength = logged.getInsertedLength() - logged.getLengthChange();
        meter.addScanCost(deletedLength);
        meter.addBytes(deletedLength);
        reversal = chargeGrowth(reversal, DeltaCosts.composeDeltas(invertOutline(logged), reversal, meter));
        lastSeq = seq;
        return ++loggedCount < outlines.size();
    }

    private void addRemoteEntry(Delta logged) {
        Delta change = logged;
        for (int index = loggedCount; index < outlines.size(); index++) {
            Delta edit = transformedOutlines.get(index);
            boolean continuation = original.edits().get(index).continuation();
            meter.addCost(1L + edit.getComponentCount() + change.getComponentCount());
            transformedOutlines.set(index, chargeGrowth(edit, change.transformSubmitted(edit, continuation)));
            change = edit.transformLogged(change, continuation);
        }
        meter.addCost(reversal.getComponentCount());
        theirs.addDelta(reversal.transform(logged, false));
        receivedChanges.addDelta(change);
        reversal = chargeGrowth(reversal, logged.transform(reversal, true));
    }

    /** Returns {@code after}, which replaces {@code before}. One entry adds at most twice its own components. */
    private Delta chargeGrowth(Delta before, Delta after) {
        int addedCount = after.getComponentCount() - before.getComponentCount();
        if (addedCount != 0) {
            meter.addBytes((long) DeltaCosts.BYTES_PER_COMPONENT * addedCount);
        }
        return after;
    }

    /** An outline may omit all of its format changes. */
    private boolean matchesOutline(Delta logged) {
        boolean hasFormats = outlines.get(loggedCount).getFormattedLength() > 0;
        return toOutline(hasFormats ? logged : OutlineCodec.removeFormatChanges(logged))
                .equals(transformedOutlines.get(loggedCount));
    }

    private static Delta toOutline(Delta delta) {
        DeltaBuilder outline = Delta.builder();
        for (Component component : delta.getComponents()) {
            outline.append(component.isInsert() ? OutlineCodec.createPlaceholder(component.length()) : component);
        }
        return outline.build();
    }

    /** A transformation keeps every inserted character and their order, so {@code logged} has those of {@code outline}. */
    private static Delta fillOutline(Delta outline, Delta logged) {
        var inserts = new ArrayDeque<>(
                logged.getComponents().stream().filter(Component::isInsert).toList());
        DeltaBuilder edit = Delta.builder();
        int offset = 0;
        for (Component component : outline.getComponents()) {
            if (!component.isInsert()) {
                edit.append(component);
                continue;
            }
            for (int remainingLength = component.length(); remainingLength > 0; ) {
                Component insert = inserts.element();
                int length = Math.min(remainingLength, insert.length() - offset);
                edit.insert(insert.text().substring(offset, offset + length), insert.attributes());
                remainingLength -= length;
                offset += length;
                if (offset == insert.length()) {
                    inserts.remove();
                    offset = 0;
                }
            }
        }
        return edit.build();
    }

    private static Delta invertOutline(Delta delta) {
        DeltaBuilder inverse = Delta.builder();
        for (Component component : delta.getComponents()) {
            switch (component.kind()) {
                case RETAIN -> inverse.retain(component.length());
                case INSERT -> inverse.delete(component.length());
                case DELETE -> inverse.append(OutlineCodec.createPlaceholder(component.length()));
            }
        }
        return inverse.build();
    }

    /** Composes deltas in pairs of equal count. Composing each into one result would take quadratic time. */
    private final class Composition {
        private final ArrayDeque<Delta> stack = new ArrayDeque<>();
        private long count;

        void addDelta(Delta delta) {
            meter.addBytes(DeltaCosts.estimateHeapBytes(delta));
            Delta composed = delta;
            for (int mergeCount = Long.numberOfTrailingZeros(++count); mergeCount > 0; mergeCount--) {
                composed = composeDeltas(stack.pop(), composed);
            }
            stack.push(composed);
        }

        Delta finish() {
            return stack.stream().reduce(Delta.EMPTY, (later, earlier) -> composeDeltas(earlier, later));
        }

        private Delta composeDeltas(Delta earlier, Delta later) {
            Delta composed = DeltaCosts.composeDeltas(earlier, later, meter);
            meter.addBytes(DeltaCosts.estimateHeapBytes(composed)
                    - DeltaCosts.estimateHeapBytes(earlier)
                    - DeltaCosts.estimateHeapBytes(later));
            return composed;
        }
    }
}
