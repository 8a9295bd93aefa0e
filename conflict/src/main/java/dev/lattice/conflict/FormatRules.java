package dev.lattice.conflict;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.ot.SuggestionMark.Kind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Two changes of one attribute. The first in the log wins unmarked only if both are direct, neither is an undo, and the first sets a value.
 * Otherwise an undo or a rejection can remove a value that another user has saved, because each restores what its own screen had.
 */
final class FormatRules {
    /** One attribute. A null {@code value} is an absent one. */
    record Format(String key, @Nullable Object value) {}

    private final Window window;

    /** Where the head entry accepts a value that the rejection of another suggestion would remove. */
    private IdList revocablyAccepted = IdList.EMPTY;

    /** Where it suggests a value that is already in effect, and no suggestion. */
    private IdList redundantlySuggested = IdList.EMPTY;

    /** For each value of a suggestion that it closes, where that value is not in effect afterwards. */
    private Map<Format, IdList> missingByFormat = Map.of();

    FormatRules(Window window) {
        this.window = window;
    }

    /** Must precede {@link Window#finishEdit}, which replaces the attributes that {@code edit} applies to. */
    void readMarkChanges(Edit edit) {
        revocablyAccepted = IdList.EMPTY;
        redundantlySuggested = IdList.EMPTY;
        missingByFormat = Map.of();
        if (edit.delta.getFormattedLength() == 0) {
            return;
        }
        var accepted = new IdList.Builder();
        var suggested = new IdList.Builder();
        Set<Format> reverted = new HashSet<>(0);
        Set<String> absentMarkKeys = new HashSet<>(0);
        Map<Format, IdList.Builder> missing = new HashMap<>(0);
        Map<String, Set<String>> suggestedKeysByMark = new HashMap<>(0);
        for (Change change : edit.changes) {
            if (!SuggestionRules.hasMarkKey(change.format(), Kind.FORMAT)) {
                continue;
            }
            int index = change.index();
            for (Component run :
                    window.content.getSlice(index, change.getEndIndex()).getComponents()) {
                IdList ids = window.getHead().slice(index, index + run.length());
                index += run.length();
                Attributes before = run.attributes();
                Attributes after = before.applyChange(change.format());
                window.work.addUnits(5L + before.size() + change.format().size());
                change.format().forEach((key, value) -> {
                    if (value == null && !before.hasValue(key) && SuggestionMark.isMarkKey(key)) {
                        absentMarkKeys.add(key);
                    }
                });
                addSuggestedKeys(suggestedKeysByMark, before, change.format());
                addSuggestedKeys(suggestedKeysByMark, after, change.format());
                Set<Format> openBefore = listSuggested(before, Attributes.NONE);
                Set<Format> openAfter = listSuggested(after, Attributes.NONE);
                for (Format closed : listSuggested(before, after)) {
                    if (!isInEffect(closed, after)) {
                        missing.computeIfAbsent(closed, unused -> new IdList.Builder())
                                .addAll(ids);
                        if (isInEffect(closed, before)) {
                            reverted.add(closed);
                        }
                    } else if (openAfter.contains(closed)) {
                        accepted.addAll(ids);
                    }
                }
                if (listSuggested(after, before).stream()
                        .anyMatch(opened -> isInEffect(opened, before) && !openBefore.contains(opened))) {
                    suggested.addAll(ids);
                }
            }
        }
        revocablyAccepted = accepted.build();
        redundantlySuggested = suggested.build();
        missingByFormat = missing.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().build()));
        edit.revertedFormats = Set.copyOf(reverted);
        edit.absentMarkKeys = Set.copyOf(absentMarkKeys);
        edit.suggestedKeysByMark = Map.copyOf(suggestedKeysByMark);
    }

    /** Adds the attributes that each format mark of {@code attributes} names, if {@code change} has the key of that mark. */
    private static void addSuggestedKeys(
            Map<String, Set<String>> keysByMark, Attributes attributes, Attributes change) {
        Set<String> changedKeys = change.toMap().keySet();
        for (SuggestionMark mark : SuggestionMark.listMarks(attributes)) {
            if (changedKeys.contains(mark.getKey())) {
                keysByMark
                        .computeIfAbsent(mark.getKey(), unused -> new HashSet<>())
                        .addAll(mark.changes().keySet());
            }
        }
    }

    /** Returns where the head entry accepts a value that the rejection of another open suggestion would remove. */
    IdList getRevocablyAccepted() {
        return revocablyAccepted;
    }

    /** Returns the characters of {@code shared} that lose, or can lose, a value of {@code hunk} or of the earlier {@code rival}. */
    IdList selectEndangered(Hunk hunk, Hunk rival, IdList shared) {
        if (hunk.format.isEmpty() || rival.format.isEmpty()) {
            return IdList.EMPTY;
        }
        boolean isSuggestion = isSuggestion(hunk);
        boolean isRivalSuggestion = isSuggestion(rival);
        boolean isOnScreen = rival.getEdit().seq <= hunk.action.screenSeq();
        Map<String, @Nullable Object> rivalValues = rival.format.toMap();
        if (isSuggestion && isRivalSuggestion) {
            Set<String> directKeys = listDirectKeys(hunk);
            Set<String> rivalDirectKeys = listDirectKeys(rival);
            if (hunk.format.toMap().keySet().stream()
                    .filter(rivalValues::containsKey)
                    .anyMatch(key -> directKeys.contains(key) != rivalDirectKeys.contains(key))) {
                return shared;
            }
            boolean isHead = hunk.getEdit().seq == window.getHeadSeq();
            return isHead && !isOnScreen ? selectUndecided(hunk, rival, shared) : IdList.EMPTY;
        }
        boolean overrides = isOnScreen
                || hunk.action.isUndo()
                || rival.action.isUndo()
                || rivalValues.values().stream().allMatch(Objects::isNull);
        boolean isEndangered = hunk.format.toMap().entrySet().stream()
                .anyMatch(entry -> rivalValues.containsKey(entry.getKey())
                        && (isSuggestion
                                || isRivalSuggestion
                                || (overrides && !Objects.equals(entry.getValue(), rivalValues.get(entry.getKey())))));
        return isEndangered ? shared : IdList.EMPTY;
    }

    /** A suggestion and its acceptance that were composed into one edit set a value directly, and remove a mark that was never saved. */
    private static boolean isSuggestion(Hunk hunk) {
        Map<String, @Nullable Object> values = hunk.format.toMap();
        boolean isComposed = values.values().stream().anyMatch(Objects::nonNull)
                && values.keySet().stream()
                        .filter(SuggestionMark::isMarkKey)
                        .allMatch(hunk.getEdit().absentMarkKeys::contains);
        return !isComposed && SuggestionRules.isSuggestion(hunk.format);
    }

    /** Returns the attributes of {@code hunk} that none of its format marks names, or none if the log lacks one of those marks. */
    private static Set<String> listDirectKeys(Hunk hunk) {
        Set<String> directKeys = new HashSet<>(hunk.format.toMap().keySet());
        directKeys.removeIf(SuggestionMark::isMarkKey);
        for (String key : hunk.format.toMap().keySet()) {
            if (SuggestionMark.findKind(key) == Kind.FORMAT) {
                Set<String> suggestedKeys = hunk.getEdit().suggestedKeysByMark.get(key);
                if (suggestedKeys == null) {
                    return Set.of();
                }
                directKeys.removeAll(suggestedKeys);
            }
        }
        return directKeys;
    }

    /** Returns where {@code hunk} suggests a value that was accepted meanwhile, or accepts one that {@code rival} has rejected. */
    private IdList selectUndecided(Hunk hunk, Hunk rival, IdList shared) {
        Map<String, @Nullable Object> values = hunk.format.toMap();
        var undecided = new IdList.Builder();
        if (!values.keySet().stream().allMatch(SuggestionMark::isMarkKey)) {
            undecided.addAll(shared.intersect(redundantlySuggested));
        }
        for (Format reverted : rival.getEdit().revertedFormats) {
            window.work.addUnits(1);
            // A rejection would have set the old value.
            if (!values.containsKey(reverted.key())) {
                undecided.addAll(shared.intersect(missingByFormat.getOrDefault(reverted, IdList.EMPTY)));
            }
        }
        // The order of the result gives the labels, and must not depend on that of a set.
        return shared.intersect(undecided.build());
    }

    /** Returns the new values of the marks that {@code attributes} has and {@code other} lacks. */
    private Set<Format> listSuggested(Attributes attributes, Attributes other) {
        Set<Format> formats = new HashSet<>(0);
        for (SuggestionMark mark : SuggestionMark.listMarks(attributes)) {
            window.work.addUnits(mark.changes().size());
            if (!other.hasValue(mark.getKey())) {
                mark.changes().forEach((key, change) -> formats.add(new Format(key, change.newValue())));
            }
        }
        return formats;
    }

    private static boolean isInEffect(Format format, Attributes attributes) {
        return Objects.equals(attributes.getValue(format.key()), format.value());
    }
}
