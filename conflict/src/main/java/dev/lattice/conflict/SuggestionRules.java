package dev.lattice.conflict;

import dev.lattice.conflict.ActionReader.DeclaredAction;
import dev.lattice.conflict.Touches.Collisions;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.ot.SuggestionMark.Kind;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * The collisions of suggestions. An open one is still to be reviewed, so it loses no change, and disputes no text that its rejection
 * keeps. A decision is disputed if it applies to something else than its author saw. See journal/suggestion-races.md.
 */
final class SuggestionRules {
    private static final int FIRST_RADIUS = 32;

    private final Window window;

    /** The characters of which the head entry changes a format that none of their suggestions names. */
    private IdList directlyFormatted = IdList.EMPTY;

    /** Those on which it accepts a format. */
    private IdList acceptedFormats = IdList.EMPTY;

    /** All characters of the head, once {@link #findAnchor} has read them. */
    private IdList headIds = IdList.EMPTY;

    SuggestionRules(Window window) {
        this.window = window;
    }

    /** Must precede {@link Window#finishEdit}, which replaces the attributes that {@code edit} applies to. */
    void readFormatChanges(Edit edit) {
        directlyFormatted = IdList.EMPTY;
        acceptedFormats = IdList.EMPTY;
        headIds = IdList.EMPTY;
        if (edit.delta.getFormattedLength() == 0) {
            return;
        }
        var direct = new IdList.Builder();
        var accepted = new IdList.Builder();
        for (Change change : edit.changes) {
            Attributes format = change.format();
            int start = change.index();
            int end = change.getEndIndex();
            if (hasMarkKey(format, Kind.FORMAT)) {
                direct.addAll(selectHeadIds(start, end, before -> hasDirectChange(before, format)));
                accepted.addAll(selectHeadIds(start, end, before -> acceptsFormat(before, format)));
            } else if (hasKey(format, (key, isSet) -> !SuggestionMark.isMarkKey(key))) {
                direct.addAll(window.getHead().slice(start, end));
            }
        }
        directlyFormatted = direct.build();
        acceptedFormats = accepted.build();
    }

    /** Returns whether {@code format} only makes, changes or resolves suggestions. */
    static boolean isSuggestion(Attributes format) {
        return hasMarkKey(format, Kind.FORMAT)
                || (!format.isEmpty() && !hasKey(format, (key, isSet) -> !SuggestionMark.isMarkKey(key)));
    }

    /** Returns the characters of {@code shared} whose result the author of {@code hunk} or of the earlier {@code rival} has not reviewed. */
    IdList selectUnreviewed(Hunk hunk, Hunk rival, IdList shared) {
        boolean isOnScreen = rival.getEdit().seq <= hunk.action.screenSeq();
        if (isOnScreen && removesMark(hunk.format, Kind.INSERTION)) {
            IdList unseen = shared.intersect(hunk.formatted).intersect(rival.inserted);
            if (!unseen.isEmpty()) {
                return unseen;
            }
        }
        if (hunk.getEdit().seq != window.getHeadSeq() || !hasMarkKey(rival.format, Kind.FORMAT)) {
            return IdList.EMPTY;
        }
        if (isOnScreen && changesSameMark(hunk.format, rival.format) && addsMark(rival.format, Kind.FORMAT)) {
            return shared.intersect(acceptedFormats.concat(directlyFormatted));
        }
        // Transformation and undo leave out the key of a mark that the rival has changed, and keep the formats that
        // belonged to it.
        return changesSameMark(hunk.format, rival.format) || hunk.action.isUndo()
                ? shared.intersect(directlyFormatted)
                : IdList.EMPTY;
    }

    /**
     * Returns the characters of {@code shared} that {@code deletion} has removed although {@code format} keeps them, or by accepting a
     * suggestion that its author had not seen.
     */
    IdList selectLostText(Hunk format, Hunk deletion, IdList shared) {
        boolean acceptsInsertion = removesMark(format.format, Kind.INSERTION);
        boolean isUnseen = addsMark(format.format, Kind.DELETION)
                && format.getEdit().seq <= deletion.action.screenSeq()
                && !deletion.action.isUndo();
        if (!acceptsInsertion && !isUnseen && !removesMark(format.format, Kind.DELETION)) {
            return IdList.EMPTY;
        }
        boolean isFormatFirst = format.getEdit().seq < deletion.getEdit().seq;
        IdList removed = shared.intersect(format.formatted).intersect(deletion.removed);
        // Text that has returned before a decision arrives lacks that decision, and may be deleted again with its mark.
        IdList lost = isFormatFirst ? removed.subtract(window.selectPresent(removed)) : removed;
        return selectDeletedIds(lost, attributes -> {
            // If an undo has reverted the format, the deletion applies to what its author saw.
            boolean isInEffect = !isFormatFirst
                    || attributes.computeChange(attributes.applyChange(format.format)).toMap().keySet().stream()
                            .noneMatch(SuggestionMark::isMarkKey);
            return isInEffect && (acceptsInsertion || !isInserted(attributes));
        });
    }

    /**
     * Returns a character near the present {@code id} whose mark no rejection ends: one that is neither a separator nor a suggested
     * insertion. That is the last one before {@code id} in its line, or else the next one.
     */
    IdList findAnchor(long id) {
        headIds = headIds.isEmpty() ? window.getHead().slice(0, Integer.MAX_VALUE) : headIds;
        window.work.addUnits(headIds.getRunCount() / 16);
        int index = Math.max(0, headIds.indexOf(id));
        int previous = findStableIndex(index, -1);
        int anchor =
                previous < 0 || window.content.getText(previous, previous + 1).equals("\n")
                        ? findStableIndex(index, 1)
                        : previous;
        return anchor < 0 ? IdList.fromRun(id, 1) : window.getHead().slice(anchor, anchor + 1);
    }

    /** Searches from the position {@code origin} in the direction of {@code step}, and returns -1 if it finds no such character. */
    private int findStableIndex(int origin, int step) {
        int length = window.content.getLength();
        for (int radius = FIRST_RADIUS; ; radius *= 2) {
            int start = step < 0 ? Math.max(0, origin - radius) : origin;
            int end = step < 0 ? origin : Math.min(length, origin + radius);
            window.work.addUnits((end - start) / 16);
            int found = -1;
            int index = start;
            for (Component run : window.content.getSlice(start, end).getComponents()) {
                for (int offset = 0; offset < run.length() && !isInserted(run.attributes()); offset++) {
                    if (!HunkReader.isSeparator(run.text().charAt(offset)) && (found < 0 || step < 0)) {
                        found = index + offset;
                    }
                }
                index += run.length();
            }
            if (found >= 0 || end - start < radius) {
                return found;
            }
        }
    }

    /** Returns the characters near {@code hunk} that are no suggested insertion, if it and its rivals change only such insertions. */
    IdList selectUnaffected(Hunk hunk, Collisions found) {
        if (hunk.getEdit().seq != window.getHeadSeq()
                || !changesOnlyInsertions(hunk)
                || !found.collisions().stream().allMatch(collision -> changesOnlyInsertions(collision.rival()))
                || !found.unseenDeletions().stream().allMatch(this::changesOnlyInsertions)) {
            return IdList.EMPTY;
        }
        // Another client may have deleted all that the hunk deletes, which leaves it no logged change.
        return hunk.loggedChanges.isEmpty() && !hunk.removed.isEmpty() ? hunk.ends : listStableText(hunk);
    }

    /** Returns the characters whose faults {@code hunk} of the head entry cannot end, because a rejection would bring them back. */
    IdList selectUndecided(Hunk hunk) {
        return changesOnlyInsertions(hunk) ? listStableText(hunk) : IdList.EMPTY;
    }

    /** Returns the characters near {@code hunk} that are no suggested insertion. */
    private IdList listStableText(Hunk hunk) {
        var stable = new IdList.Builder();
        for (Change change : hunk.loggedChanges) {
            stable.addAll(selectHeadIds(
                    Math.max(0, change.resultIndex() - Fragments.LONG_RADIUS),
                    Math.min(window.content.getLength(), change.getResultEndIndex() + Fragments.LONG_RADIUS),
                    attributes -> !isInserted(attributes)));
        }
        return stable.build();
    }

    /** Returns whether {@code declared} deletes suggested insertions, and no other text. */
    boolean isRejection(DeclaredAction declared) {
        return !declared.action().removed().isEmpty()
                && declared.hunks().stream().allMatch(this::changesOnlyInsertions);
    }

    boolean changesOnlyInsertions(Hunk hunk) {
        if (hunk.removed.isEmpty() && hunk.inserted.isEmpty()) {
            return !hasMarkKey(hunk.format, Kind.INSERTION);
        }
        int start = hunk.screenChange == null ? 0 : hunk.screenChange.insertOffset();
        Collection<Attributes> insertFormats = hunk.inserted.isEmpty()
                ? List.of()
                : hunk.getEdit().listInsertFormats(start, start + hunk.inserted.getLength());
        return insertFormats.stream().allMatch(SuggestionRules::isInserted)
                && selectDeletedIds(hunk.removed, SuggestionRules::isInserted).getLength() == hunk.removed.getLength();
    }

    private IdList selectHeadIds(int start, int end, Predicate<Attributes> isSelected) {
        var selected = new IdList.Builder();
        int index = start;
        for (Component run : window.content.getSlice(start, end).getComponents()) {
            window.work.addUnits(5);
            if (isSelected.test(run.attributes())) {
                selected.addAll(window.getHead().slice(index, index + run.length()));
            }
            index += run.length();
        }
        return selected.build();
    }

    /** {@code isSelected} gets the attributes that each of {@code ids} had at its last deletion. */
    private IdList selectDeletedIds(IdList ids, Predicate<Attributes> isSelected) {
        var selected = new IdList.Builder();
        window.removals.visitRuns(ids, (startId, endId, removal) -> {
            if (removal == null) {
                return;
            }
            long id = startId;
            for (Component run : removal.readContent(startId, endId).getComponents()) {
                window.work.addUnits(5);
                selected.addRun(id, isSelected.test(run.attributes()) ? id + run.length() : id);
                id += run.length();
            }
        });
        return selected.build();
    }

    private static boolean hasDirectChange(Attributes before, Attributes format) {
        Attributes after = before.applyChange(format);
        return hasKey(
                before.computeChange(after),
                (key, isSet) ->
                        !SuggestionMark.isMarkKey(key) && !isSuggested(before, key) && !isSuggested(after, key));
    }

    private static boolean isSuggested(Attributes attributes, String key) {
        return SuggestionMark.listMarks(attributes).stream()
                .anyMatch(mark -> mark.changes().containsKey(key));
    }

    private static boolean acceptsFormat(Attributes before, Attributes format) {
        Attributes after = before.applyChange(format);
        return SuggestionMark.listMarks(before).stream()
                .filter(mark -> !after.hasValue(mark.getKey()))
                .flatMap(mark -> mark.changes().entrySet().stream())
                .anyMatch(change -> !isSuggested(after, change.getKey())
                        && Objects.equals(
                                after.getValue(change.getKey()),
                                change.getValue().newValue()));
    }

    private static boolean changesSameMark(Attributes format, Attributes other) {
        return hasKey(
                format,
                (key, isSet) -> SuggestionMark.findKind(key) == Kind.FORMAT
                        && other.toMap().containsKey(key));
    }

    private static boolean isInserted(Attributes attributes) {
        return attributes.hasValue(SuggestionMark.INSERTION_KEY);
    }

    static boolean hasMarkKey(Attributes format, Kind kind) {
        return hasKey(format, (key, isSet) -> SuggestionMark.findKind(key) == kind);
    }

    private static boolean addsMark(Attributes format, Kind kind) {
        return hasKey(format, (key, isSet) -> isSet && SuggestionMark.findKind(key) == kind);
    }

    private static boolean removesMark(Attributes format, Kind kind) {
        return hasKey(format, (key, isSet) -> !isSet && SuggestionMark.findKind(key) == kind);
    }

    /** {@code matches} gets each key, and whether its value is not null. */
    private static boolean hasKey(Attributes format, BiPredicate<String, Boolean> matches) {
        return !format.isEmpty()
                && format.toMap().entrySet().stream()
                        .anyMatch(entry -> matches.test(entry.getKey(), entry.getValue() != null));
    }
}
