package dev.lattice.ot;

import dev.lattice.ot.SuggestionMark.FormatChange;
import dev.lattice.ot.SuggestionMark.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Turns edits into the suggestion {@code id} of {@code author}. The result passes {@link SuggesterRules}. The SDK's tracking.ts
 * implements the same, and both pass test-vectors/suggestions.json.
 */
public record SuggestionTracker(String id, String author) {
    /** Returns the edit that suggests {@code edit}, which must be within the bounds of {@code base}. Deleted text precedes its replacement. */
    public Delta trackEdit(Delta edit, ContentReader base) {
        DeltaBuilder tracked = Delta.builder();
        List<Component> inserts = new ArrayList<>();
        int index = 0;
        for (Component component : edit.getComponents()) {
            if (component.isInsert()) {
                inserts.add(Component.insert(component.text(), trackInsert(component.attributes())));
                continue;
            }
            if (component.isRetain()) {
                inserts.forEach(tracked::append);
                inserts.clear();
            }
            if (component.isPlainRetain()) {
                tracked.append(component);
            } else {
                for (Component run :
                        base.getSlice(index, index + component.length()).getComponents()) {
                    tracked.append(
                            component.isDelete()
                                    ? trackDelete(run)
                                    : Component.retain(
                                            run.length(), trackFormat(run.attributes(), component.attributes())));
                }
            }
            index += component.length();
        }
        inserts.forEach(tracked::append);
        return separateCells(tracked.build(), base);
    }

    /** Returns {@code tracked} with a newline before each new cell that would otherwise take the text before it. */
    public Delta separateCells(Delta tracked, ContentReader base) {
        Delta separators = CellSeparator.createSeparators(tracked, base, id + ":" + author);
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
        if (SuggestionMark.isInsertedBy(run.attributes(), author)) {
            return Component.delete(run.length());
        }
        var deletion = new SuggestionMark(Kind.DELETION, id, author);
        boolean isMarked = run.attributes().hasValue(deletion.getKey())
                || SuggestionMark.listMarks(run.attributes()).stream()
                        .anyMatch(mark ->
                                mark.kind() == Kind.DELETION && mark.author().equals(author));
        return Component.retain(run.length(), isMarked ? Attributes.NONE : deletion.addTo(Attributes.NONE));
    }

    /** Returns the change that suggests {@code change} on a run that has {@code current}. It omits formats that another author has suggested. */
    public Attributes trackFormat(Attributes current, Attributes change) {
        Attributes result = current;
        for (var entry : change.toMap().entrySet()) {
            if (SuggestionMark.isFormatKey(entry.getKey())) {
                result = trackValue(
                        result, entry.getKey(), new FormatChange(current.getValue(entry.getKey()), entry.getValue()));
            }
        }
        return current.computeChange(result);
    }

    private Attributes trackValue(Attributes attributes, String key, FormatChange change) {
        List<SuggestionMark> marks = SuggestionMark.listMarks(attributes);
        List<SuggestionMark> holders =
                marks.stream().filter(mark -> mark.changes().containsKey(key)).toList();
        if (Objects.equals(change.oldValue(), change.newValue())
                || holders.size() > 1
                || holders.stream().anyMatch(mark -> !mark.author().equals(author))) {
            return attributes;
        }
        Attributes changed = attributes.withValue(key, change.newValue());
        SuggestionMark mark = !holders.isEmpty()
                ? holders.get(0)
                : marks.stream()
                        .filter(other ->
                                other.kind() == Kind.FORMAT && other.id().equals(id))
                        .findFirst()
                        .orElseGet(() -> new SuggestionMark(Kind.FORMAT, id, author));
        if (!mark.author().equals(author)) {
            return attributes;
        }
        Object oldValue = mark.revertFormats(attributes).getValue(key);
        if (Objects.equals(oldValue, change.newValue())) {
            mark.changes().remove(key);
        } else {
            mark.changes().put(key, new FormatChange(oldValue, change.newValue()));
        }
        return mark.changes().isEmpty() ? changed.without(mark.getKey()) : mark.addTo(changed);
    }
}
