package dev.lattice.conflict;

import dev.lattice.ot.Attributes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One contiguous change of an {@link Action}, and the characters that it touches. */
final class Hunk {
    final Action action;

    /** Where it starts on the screen after the edit, or -1 if it names only characters that others have deleted. */
    final int screenIndex;

    IdList removed = IdList.EMPTY;
    IdList formatted = IdList.EMPTY;
    IdList inserted = IdList.EMPTY;
    Attributes format = Attributes.NONE;

    /** The characters next to it on its screen and as logged. These depend on positions alone. */
    IdList ends = IdList.EMPTY;

    /** Those {@link #ends} that it touches, and the rest of each word that it changes. */
    IdList neighbors = IdList.EMPTY;

    /** The {@link #neighbors} that are spaces or punctuation. */
    IdList separators = IdList.EMPTY;

    /** Newlines that are beside it on its screen or as logged, but not in both. */
    IdList newlines = IdList.EMPTY;

    /** The start of the logged change that has its inserted text, in the version of its edit, or -1. */
    int loggedIndex = -1;

    /** Those {@link #ends} that are beside it on its screen. */
    IdList screenEnds = IdList.EMPTY;

    /** The newline of the line that it splits, which has the format of that line. */
    IdList lineEnd = IdList.EMPTY;

    /** The newline directly after its inserted text on its screen, unless that text ends in one. */
    IdList followingNewline = IdList.EMPTY;

    /** The {@link #neighbors} in the words that it changes. */
    IdList wordParts = IdList.EMPTY;

    /** If it changes a part of a number: the rest of that number, and the character on each side. */
    IdList numberContext = IdList.EMPTY;

    /** Null unless it is a replacement on its screen. */
    @Nullable
    Change screenChange;

    /** The changes of the logged entry that it has become. */
    List<Change> loggedChanges = List.of();

    /** Whether it is a key whose caret has lost the character before it. */
    boolean hasLostNeighbor;

    Hunk(Action action, int screenIndex) {
        this.action = action;
        this.screenIndex = screenIndex;
    }

    Edit getEdit() {
        return action.edit();
    }

    /** Returns what it deletes or formats. */
    IdList listChanged() {
        return removed.concat(formatted);
    }

    IdList listTouched() {
        return new IdList.Builder()
                .addAll(removed)
                .addAll(formatted)
                .addAll(inserted)
                .addAll(neighbors)
                .addAll(newlines)
                .addAll(lineEnd.subtract(newlines))
                .addAll(numberContext.subtract(neighbors))
                .build();
    }

    /** Returns whether the inserted text has each value of {@code change}. */
    boolean hasFormat(Attributes change) {
        int start = screenChange == null ? 0 : screenChange.insertOffset();
        for (Attributes attributes : getEdit().listInsertFormats(start, start + inserted.getLength())) {
            Map<String, @Nullable Object> values = attributes.toMap();
            if (!change.toMap().entrySet().stream()
                    .allMatch(entry -> Objects.equals(values.get(entry.getKey()), entry.getValue()))) {
                return false;
            }
        }
        return !change.isEmpty();
    }

    /** Returns whether it removes or covers a table cell, which stays displayed if someone has typed into it. */
    boolean hidesCell() {
        return format.hasValue("removed") || format.hasValue("merged");
    }

    /** Returns whether its text starts with a character that has returned. */
    boolean hasReturned() {
        return !inserted.isEmpty() && Window.getOriginSeq(inserted.getFirstId()) < getEdit().seq;
    }

    /** Returns the next hunk of its client, if that is a key at the same caret. */
    @Nullable
    Hunk findNextKey() {
        Edit next = getEdit().nextOwnEdit;
        return next != null && next.isKeyAfter(inserted, screenEnds)
                ? next.getHunks().get(0)
                : null;
    }

    /** Returns this hunk without what depends on its text and on the text around it. */
    Hunk redactNeighbors() {
        var redacted = new Hunk(action, screenIndex);
        redacted.removed = removed;
        redacted.formatted = formatted;
        redacted.inserted = inserted;
        redacted.format = format;
        redacted.ends = ends;
        redacted.screenEnds = screenEnds;
        redacted.followingNewline = followingNewline;
        redacted.screenChange = screenChange;
        return redacted;
    }

    Party toParty() {
        return new Party(getEdit().client, getEdit().seq, action.seenSeq(), action.firstReadableSeq(), screenIndex);
    }
}
