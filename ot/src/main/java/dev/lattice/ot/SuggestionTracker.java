package dev.lattice.ot;

import dev.lattice.ot.InvalidDeltaException.Reason;
import dev.lattice.ot.SuggestionMark.FormatChange;
import dev.lattice.ot.SuggestionMark.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns edits into the suggestion {@code id} of {@code author}. The result passes {@link SuggesterRules}. The SDK's tracking.ts
 * implements the same, and both pass test-vectors/suggestions.json.
 */
public record SuggestionTracker(String id, String author) {
    /** Like the metered form, without a limit. */
    public Delta trackEdit(Delta edit, ContentReader base) {
        return trackEdit(edit, base, Meter.UNLIMITED);
    }

    /**
     * Returns the edit that suggests {@code edit}, which must be within the bounds of {@code base}. Deleted text precedes its replacement.
     *
     * @throws InvalidDeltaException as soon as the result has too much formatting, since each run can need a mark of its own
     */
    public Delta trackEdit(Delta edit, ContentReader base, Meter meter) {
        DeltaBuilder tracked = Delta.builder();
        List<Component> inserts = new ArrayList<>();
        var deletions = new AttributesCache<>(meter, this::createDeletionChange);
        int index = 0;
        for (Component component : edit.getComponents()) {
            if (component.isInsert()) {
                inserts.add(component);
                continue;
            }
            if (component.isRetain()) {
                appendInserts(tracked, inserts, meter);
            }
            if (component.isPlainRetain()) {
                tracked.append(component);
            } else {
                Attributes change = component.attributes();
                // Marks are parsed once, so the size of a run's attributes does not count for each component.
                var formats = new AttributesCache<>(Meter.UNLIMITED, current -> trackFormat(current, change));
                base.visitRuns(index, index + component.length(), meter, run -> {
                    if (component.isRetain()) {
                        meter.addCost(run.attributes().size() + change.size());
                        tracked.retain(run.length(), formats.getResult(run.attributes()));
                    } else if (SuggestionMark.isInsertedBy(run.attributes(), author)) {
                        tracked.delete(run.length());
                    } else {
                        tracked.retain(run.length(), deletions.getResult(run.attributes()));
                    }
                    requireFormatLimit(tracked);
                });
            }
            index += component.length();
        }
        appendInserts(tracked, inserts, meter);
        return separateCells(tracked.build(), base, meter);
    }

    private void appendInserts(DeltaBuilder tracked, List<Component> inserts, Meter meter) {
        for (Component insert : inserts) {
            meter.addCost(insert.attributes().getFormatBytes());
            requireFormatLimit(tracked.insert(insert.text(), trackInsert(insert.attributes())));
        }
        inserts.clear();
    }

    private static void requireFormatLimit(DeltaBuilder tracked) {
        // The last component may be a plain retain, which does not count.
        long formatBytes = tracked.getFormatBytes() - Schema.FORMAT_BYTES_PER_RUN;
        Schema.requireAtMost(Reason.EDIT_TOO_LARGE, "formatBytes", formatBytes, Schema.MAX_FORMAT_BYTES);
    }

    /** Returns {@code tracked} with a newline before each new cell that would otherwise take the text before it. */
    public Delta separateCells(Delta tracked, ContentReader base) {
        return separateCells(tracked, base, Meter.UNLIMITED);
    }

    private Delta separateCells(Delta tracked, ContentReader base, Meter meter) {
        Delta separators = CellSeparator.createSeparators(tracked, base, id + ":" + author, meter);
        return separators.isEmpty() ? tracked : tracked.compose(separators);
    }

    /** Returns the attributes of inserted text. A copy of text whose deletion is suggested stays deleted. */
    public Attributes trackInsert(Attributes attributes) {
        Attributes result = SuggestionMark.removeMarks(attributes).without("template");
        SuggestionMark deletion = SuggestionMark.findMark(attributes, Kind.DELETION);
        if (deletion != null) {
            result = new SuggestionMark(Kind.DELETION, deletion.author().equals(author) ? deletion.id() : id, author)
                    .addTo(result);
        }
        return SuggestionMark.isInsertedBy(attributes, author)
                ? result.with(SuggestionMark.INSERTION_KEY, attributes.getValue(SuggestionMark.INSERTION_KEY))
                : new SuggestionMark(Kind.INSERTION, id, author).addTo(result);
    }

    /** Returns the component that suggests the deletion of {@code run}. The author's own insertion is deleted at once. */
    public Component trackDelete(Component run) {
        return SuggestionMark.isInsertedBy(run.attributes(), author)
                ? Component.delete(run.length())
                : Component.retain(run.length(), createDeletionChange(run.attributes()));
    }

    private Attributes createDeletionChange(Attributes attributes) {
        var deletion = new SuggestionMark(Kind.DELETION, id, author);
        boolean isMarked = attributes.hasValue(deletion.getKey())
                || SuggestionMark.listMarks(attributes).stream()
                        .anyMatch(mark ->
                                mark.kind() == Kind.DELETION && mark.author().equals(author));
        return isMarked ? Attributes.NONE : deletion.addTo(Attributes.NONE);
    }

    /** Returns the change that suggests {@code change} on a run that has {@code current}. It omits formats that another author has suggested. */
    public Attributes trackFormat(Attributes current, Attributes change) {
        Attributes.Builder result = current.toBuilder();
        Map<String, SortedMap<String, FormatChange>> changesByMarkId = new HashMap<>();
        change.forEach((key, newValue) -> {
            Object currentValue = current.getValue(key);
            SuggestionMark mark = Objects.equals(currentValue, newValue) || !SuggestionMark.isFormatKey(key)
                    ? null
                    : selectMark(SuggestionMark.listMarks(current), key);
            if (mark == null) {
                return;
            }
            var changes = changesByMarkId.computeIfAbsent(mark.id(), markId -> new TreeMap<>(mark.changes()));
            FormatChange earlier = changes.remove(key);
            Object oldValue = earlier != null && Objects.equals(earlier.newValue(), currentValue)
                    ? earlier.oldValue()
                    : currentValue;
            if (!Objects.equals(oldValue, newValue)) {
                changes.put(key, new FormatChange(oldValue, newValue));
            }
            result.putValue(key, newValue);
        });
        changesByMarkId.forEach((markId, changes) -> {
            var mark = new SuggestionMark(Kind.FORMAT, markId, author, changes);
            result.putValue(mark.getKey(), changes.isEmpty() ? null : mark.formatValue());
        });
        return current.computeChange(result.build());
    }

    /** Returns the author's mark that records a change of {@code key}, or null if that format cannot be suggested. */
    private @Nullable SuggestionMark selectMark(List<SuggestionMark> marks, String key) {
        List<SuggestionMark> holders =
                marks.stream().filter(mark -> mark.changes().containsKey(key)).toList();
        SuggestionMark mark = !holders.isEmpty()
                ? holders.get(0)
                : marks.stream()
                        .filter(other ->
                                other.kind() == Kind.FORMAT && other.id().equals(id))
                        .findFirst()
                        .orElseGet(() -> new SuggestionMark(Kind.FORMAT, id, author));
        return holders.size() <= 1 && mark.author().equals(author) ? mark : null;
    }
}
