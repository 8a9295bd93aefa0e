package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.store.ClientKey;
import dev.lattice.store.DocumentReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Follows junctions through the entries after their merge. At its first keys, a typist's new word equals a prefix of the next one. */
final class JunctionTracker {
    /** A junction is a conflict after this long without an edit. A separation is final after as long, because an undo can revert it. */
    static final long QUIET_MILLIS = 3000;

    /** A junction is final this long after its merge. */
    static final long MAX_AGE_MILLIS = 10_000;

    /** {@code [start, end)} of version {@code seq} is a word in which a retyped key has fused with the other side's change. */
    record FusedWord(int passageStart, long seq, int start, int end) {}

    /** A deletion of the fused parts of a word, which may be a repair or a cut. */
    record FusedCut(int passageStart, EntryDeletion deletion) {}

    private static final class TrackedJunction {
        final int passageStart;
        final Junction mergedJunction;
        final int mergedStart;
        final int mergedEnd;
        Junction junction;

        /** The passage in the current version. */
        int start;

        int end;
        long deadlineMillis;
        boolean isSeparated;

        /** The last user who has separated it. Only that user can undo that; another's equal key is a coincidence. */
        String separatingUser = "";

        /** For each client that has deleted a key at the junction and not retyped it, whether that key followed the junction. */
        final Map<ClientKey, Boolean> corrections = new HashMap<>();

        boolean hasRetypedKey;

        @Nullable
        FusedWord fusedWord;

        TrackedJunction(int passageStart, int start, int end, Junction junction) {
            this.passageStart = passageStart;
            this.start = mergedStart = start;
            this.end = mergedEnd = end;
            this.junction = mergedJunction = junction;
        }
    }

    private final List<TrackedJunction> trackedJunctions = new ArrayList<>();
    private final Set<FusedCut> fusedCuts = new LinkedHashSet<>();
    private final DocumentText merged;
    private final Document content;
    private final CostMeter meter;
    private long mergeTimeMillis;

    JunctionTracker(DocumentText merged, CostMeter meter) {
        this.merged = merged;
        content = merged.getContent().createSnapshot();
        this.meter = meter;
    }

    void addJunction(Passage passage, PassageHistory history, Junction junction) {
        trackedJunctions.add(new TrackedJunction(passage.start(), history.start, history.end, junction));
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
                    applyEntry(seq, entry);
                } else {
                    return false;
                }
                return true;
            });
        }
        return trackedJunctions.stream()
                .filter(tracked -> !tracked.isSeparated)
                .map(tracked -> tracked.passageStart)
                .collect(Collectors.toSet());
    }

    /** A mark in the merged version ends if a corrected key leaves one side's wording, so these need marks of their own. */
    List<FusedWord> listFusedWords() {
        return trackedJunctions.stream()
                .map(tracked -> tracked.fusedWord)
                .filter(Objects::nonNull)
                .toList();
    }

    List<FusedCut> listFusedCuts() {
        return List.copyOf(fusedCuts);
    }

    /** Returns the entry time until which a further entry can change that result, or 0. */
    long getDeadlineMillis() {
        return trackedJunctions.stream()
                .mapToLong(tracked -> tracked.deadlineMillis)
                .max()
                .orElse(0);
    }

    private void applyEntry(long seq, Entry entry) {
        Delta delta = DeltaCodec.decode(entry.delta());
        List<TextChange> changes = TextChange.listChanges(delta);
        meter.addCost(entry.delta().length + (long) trackedJunctions.size() * delta.getComponentCount());
        var earlierText = new DocumentText(content, meter);
        for (TrackedJunction tracked : trackedJunctions) {
            changes.forEach(change -> followDeletion(tracked, change, seq, entry, earlierText));
        }
        DeltaCosts.applyDelta(content, delta, meter);
        for (TrackedJunction tracked : trackedJunctions) {
            Junction junction = tracked.junction;
            tracked.junction = junction.transformIndexes(delta);
            tracked.start = delta.transformPosition(tracked.start, true);
            tracked.end = delta.transformPosition(tracked.end, false);
            if (entry.timeMillis() >= tracked.deadlineMillis) {
                continue;
            }
            if (tracked.isSeparated && entry.user().equals(tracked.separatingUser) && hasMergedText(tracked)) {
                restoreJunction(tracked, entry);
            } else {
                changes.stream()
                        .filter(change -> junction.isTouchedBy(change)
                                || (changes.size() == 1 && isRetypedKey(tracked, entry, change)))
                        .findFirst()
                        .ifPresent(change -> applyChange(tracked, junction, change, seq, entry));
            }
        }
    }

    private void followDeletion(
            TrackedJunction tracked, TextChange change, long seq, Entry entry, DocumentText earlierText) {
        boolean isCut =
                entry.timeMillis() < tracked.deadlineMillis && !tracked.isSeparated && tracked.junction.isCutBy(change);
        if (tracked.junction.isRemovedBy(change, earlierText)
                || (isCut && change.end() - change.start() > EntryDeletion.MAX_TEXT_LENGTH)) {
            // The mark follows the word from here on, also into a paste.
            tracked.deadlineMillis = 0;
        } else if (isCut) {
            meter.addBytes(4L * EntryDeletion.MAX_TEXT_LENGTH);
            fusedCuts.add(
                    new FusedCut(tracked.passageStart, EntryDeletion.fromChange(entry.user(), seq, change, content)));
        }
    }

    private boolean hasMergedText(TrackedJunction tracked) {
        return tracked.end - tracked.start == tracked.mergedEnd - tracked.mergedStart
                && new DocumentText(content, meter)
                        .subSequence(tracked.start, tracked.end)
                        .equals(merged.subSequence(tracked.mergedStart, tracked.mergedEnd));
    }

    private void restoreJunction(TrackedJunction tracked, Entry entry) {
        Junction junction = tracked.mergedJunction;
        int offset = tracked.start - tracked.mergedStart;
        tracked.junction = junction.withIndexes(junction.firstIndex() + offset, junction.lastIndex() + offset);
        tracked.isSeparated = false;
        tracked.corrections.clear();
        restartTimeout(tracked, entry);
    }

    private void restartTimeout(TrackedJunction tracked, Entry entry) {
        tracked.deadlineMillis = Math.min(entry.timeMillis() + QUIET_MILLIS, mergeTimeMillis + MAX_AGE_MILLIS);
    }

    /** A typist who has deleted its first key types the next one after the other's text, which need not be at the junction. */
    private boolean isRetypedKey(TrackedJunction tracked, Entry entry, TextChange change) {
        int index = tracked.junction.firstIndex();
        return tracked.corrections.containsKey(new ClientKey(entry.user(), entry.clientId()))
                && change.isInsert()
                && index <= change.start()
                && (index == change.start()
                        || new DocumentText(content, meter).findBoundary(index + 1, change.start()) == change.start());
    }

    /** {@code junction} is the one before {@code change}. */
    private void applyChange(TrackedJunction tracked, Junction junction, TextChange change, long seq, Entry entry) {
        var text = new DocumentText(content, meter);
        if (junction.kind() != Junction.Kind.FUSED_WORD) {
            if (!tracked.isSeparated && junction.isSeparatedBy(change, tracked.junction, text)) {
                tracked.isSeparated = true;
                tracked.separatingUser = entry.user();
                restartTimeout(tracked, entry);
            }
            return;
        }
        var client = new ClientKey(entry.user(), entry.clientId());
        if (isRetypedKey(tracked, entry, change)) {
            boolean followsOther =
                    Objects.requireNonNull(tracked.corrections.remove(client)) || change.start() > junction.lastIndex();
            int index = change.start() + (followsOther ? 0 : change.text().length());
            tracked.junction = junction.withIndexes(index, index);
            tracked.hasRetypedKey = true;
        } else if (change.text().isEmpty() && tracked.junction.firstIndex() == tracked.junction.lastIndex()) {
            tracked.corrections.put(client, change.start() >= junction.lastIndex());
        }
        boolean isSeparated = junction.isSeparatedBy(change, tracked.junction, text);
        if (!isSeparated || !tracked.isSeparated) {
            tracked.separatingUser = entry.user();
            restartTimeout(tracked, entry);
        }
        tracked.isSeparated = isSeparated;
        tracked.fusedWord =
                tracked.hasRetypedKey && tracked.corrections.isEmpty() && !isSeparated ? findWord(tracked, seq) : null;
    }

    private FusedWord findWord(TrackedJunction tracked, long seq) {
        var text = new DocumentText(content, meter);
        int index = tracked.junction.firstIndex();
        return new FusedWord(
                tracked.passageStart, seq, text.findBoundary(index, 0), text.findBoundary(index, text.length()));
    }
}
