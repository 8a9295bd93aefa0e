package dev.lattice.history;

import static dev.lattice.history.ChangeList.NO_AUTHOR;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Reads the history that a restore's result had in its source version, in the order of the restore's components. */
final class RestoredVersion {
    /** The writer of a placeholder for text that the source version lacks. */
    private static final int ABSENT = -1;

    private final Span.Cursor insertedSpans;
    private final Span.Cursor existingSpans;
    private final List<Span> deleters;
    private final boolean precedesReplay;

    /**
     * @param spans the history of the source version
     * @param deleters {@link Attribution#listDeleters} in the source version
     * @param changes the inverse of the restore as it was submitted: from the source version to its base
     * @param laterChanges from that base to the version before the restore
     * @param precedesReplay whether {@code spans} come from an earlier replay, in which characters have other IDs
     */
    RestoredVersion(
            List<Span> spans,
            List<Span> deleters,
            ChangeList changes,
            ChangeList laterChanges,
            boolean precedesReplay) {
        this.deleters = deleters;
        this.precedesReplay = precedesReplay;
        List<Span> sources = precedesReplay
                ? spans.stream().map(RestoredVersion::clearReinsertion).toList()
                : spans;
        insertedSpans = selectSpans(sources, changes, true);
        existingSpans = selectSpans(sources, changes.compose(laterChanges), false);
    }

    /** Returns the history of the restore's next {@code length} inserted characters. */
    List<Span> readInsertedSpans(int length) {
        return insertedSpans.readSpans(length);
    }

    /** Returns the history of the next {@code length} characters that the restore retains or deletes. */
    List<Span> readExistingSpans(int length) {
        return existingSpans.readSpans(length);
    }

    /** Returns who had deleted a range of the replay's first version in the source version, or {@link ChangeList#NO_AUTHOR}. */
    List<Span> readDeleters(int offset, int length) {
        if (precedesReplay) {
            return List.of(Span.create(length, NO_AUTHOR, offset));
        }
        int index = Collections.binarySearch(
                deleters, Span.create(1, NO_AUTHOR, offset), Comparator.comparingInt(Span::offset));
        var cursor = new Span.Cursor(deleters.subList(index < 0 ? -index - 2 : index, deleters.size()));
        cursor.readSpans(index < 0 ? offset - deleters.get(-index - 2).offset() : 0);
        return cursor.readSpans(length);
    }

    /** Returns whether retained text only equals the source version's, and so takes the history {@code source}. */
    boolean replacesHistory(Span current, Span source) {
        if (source.writer() == ABSENT || (precedesReplay && current.writer() == NO_AUTHOR)) {
            return false;
        }
        return current.getFirstId() != source.getFirstId() || current.isMoved() != source.isMoved();
    }

    /** A move or a restore before the replay must not take the credit for this restore. */
    private static Span clearReinsertion(Span span) {
        return Span.create(span.length(), span.writer(), span.offset()).withFormats(span.formats());
    }

    /** Returns the spans that {@code changes} delete, or else those of their result. */
    private static Span.Cursor selectSpans(List<Span> spans, ChangeList changes, boolean selectsDeleted) {
        var cursor = new Span.Cursor(spans);
        int remainingLength = spans.stream().mapToInt(Span::length).sum();
        List<Span> selected = new ArrayList<>();
        for (int index = 0; index <= changes.getSpanCount(); index++) {
            int kind = changes.getKind(index);
            int length = kind == ChangeList.INSERT ? 0 : Math.min(remainingLength, changes.getLength(index));
            List<Span> passed = kind == ChangeList.INSERT
                    ? List.of(Span.create(changes.getLength(index), ABSENT, 0))
                    : cursor.readSpans(length);
            if ((kind == ChangeList.DELETE) == selectsDeleted) {
                selected.addAll(passed);
            }
            remainingLength -= length;
        }
        return new Span.Cursor(selected);
    }
}
