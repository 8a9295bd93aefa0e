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
import dev.lattice.sequencer.store.ClientKey;
import dev.lattice.sequencer.store.DocumentReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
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
     */
    record Batch(ClientKey client, long baseSeq, long lastSeq, Delta mine, Delta theirs) {}

    private final ClientKey client;
    private final Original original;
    private final CostMeter meter;
    private final List<Delta> outlines = new ArrayList<>();
    private final List<Delta> transformedOutlines;
    private final Composition mine = new Composition();
    private final Composition theirs = new Composition();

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
            Delta outline = OutlineCodec.decode(edit.outline(), remainingLength);
            remainingLength -= outline.getInsertedLength();
            meter.addCost(outline.getInsertedLength());
            outlines.add(outline);
        }
        transformedOutlines = new ArrayList<>(outlines);
    }

    /** The result is empty unless the original transforms to entries of its client through {@code maxSeq}. */
    Optional<Batch> replayEntries(DocumentReader reader, long maxSeq) {
        if (outlines.isEmpty() || original.baseSeq() < 1 || original.baseSeq() >= maxSeq) {
            return Optional.empty();
        }
        reader.visitEntries(original.baseSeq(), maxSeq, this::addEntry);
        return loggedCount < outlines.size()
                ? Optional.empty()
                : Optional.of(new Batch(client, original.baseSeq(), lastSeq, mine.finish(), theirs.finish()));
    }

    private boolean addEntry(long seq, Entry entry) {
        Delta logged = DeltaCodec.decode(entry.delta());
        meter.addCost(entry.delta().length);
        if (!client.isAuthorOf(entry)) {
            addRemoteEntry(logged);
            return true;
        }
        if (entry.clientSeq() != original.firstClientSeq() + loggedCount
                || !Arrays.equals(
                        OutlineCodec.encode(logged), OutlineCodec.encode(transformedOutlines.get(loggedCount)))) {
            return false;
        }
        meter.addCost(reversal.getComponentCount());
        mine.addDelta(fillOutline(outlines.get(loggedCount), logged));
        reversal = invertOutline(logged).compose(reversal);
        lastSeq = seq;
        return ++loggedCount < outlines.size();
    }

    private void addRemoteEntry(Delta logged) {
        Delta change = logged;
        for (int index = loggedCount; index < outlines.size(); index++) {
            Delta edit = transformedOutlines.get(index);
            boolean continuation = original.edits().get(index).continuation();
            meter.addCost(1L + edit.getComponentCount() + change.getComponentCount());
            transformedOutlines.set(index, change.transformSubmitted(edit, continuation));
            change = edit.transformLogged(change, continuation);
        }
        meter.addCost(reversal.getComponentCount());
        theirs.addDelta(reversal.transform(logged, false));
        reversal = logged.transform(reversal, true);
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
    private static final class Composition {
        private final ArrayDeque<Delta> stack = new ArrayDeque<>();
        private long count;

        void addDelta(Delta delta) {
            Delta composed = delta;
            for (int mergeCount = Long.numberOfTrailingZeros(++count); mergeCount > 0; mergeCount--) {
                composed = stack.pop().compose(composed);
            }
            stack.push(composed);
        }

        Delta finish() {
            return stack.stream().reduce(Delta.EMPTY, (later, earlier) -> earlier.compose(later));
        }
    }
}
