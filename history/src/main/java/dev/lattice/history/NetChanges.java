package dev.lattice.history;

import static dev.lattice.history.ChangeList.NO_AUTHOR;

import dev.lattice.history.WordEditors.Separation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns an {@link Attribution} into the changes, with their authors, between its first version and its last. */
final class NetChanges {
    private final ChangeList changes = new ChangeList(1);
    private final Span.Cursor deleters;
    private int earlierIndex;

    private NetChanges(List<Span> deleterSpans) {
        deleters = new Span.Cursor(deleterSpans);
    }

    /** {@code spans} and {@code text} are the last version's. Retains have no author. */
    static ChangeList listChanges(WordEditors editors, List<Span> deleters, List<Span> spans, ChunkedText text) {
        var builder = new NetChanges(deleters);
        int[] inserters = findInserters(spans, text);
        int start = 0;
        for (int index = 0; index < spans.size(); index++) {
            Span span = spans.get(index);
            int end = start + span.length();
            if (inserters[index] == NO_AUTHOR) {
                builder.addRetain(span);
            } else {
                Span previous = index == 0 ? Span.SENTINEL : spans.get(index - 1);
                Separation first = editors.findChangeBefore(previous, span, text.isWordBoundary(start));
                while (inserters[index + 1] == inserters[index]
                        && spans.get(index + 1).getFirstId() == span.getLastId() + 1) {
                    span = spans.get(++index);
                    end += span.length();
                }
                Separation last = editors.findChangeAfter(span, spans.get(index + 1), text.isWordBoundary(end));
                builder.addInsert(text, start, end, inserters[index], first, last);
            }
            start = end;
        }
        return builder.changes;
    }

    /** Returns who inserted each span, or {@link ChangeList#NO_AUTHOR} for those that are where the first version has them. */
    private static int[] findInserters(List<Span> spans, ChunkedText text) {
        int[] inserters = new int[spans.size()];
        // Text that was never deleted is in order. Text that came back must fit between it.
        int[] minOffsets = new int[spans.size()];
        for (int index = 1; index < spans.size(); index++) {
            Span previous = spans.get(index - 1);
            boolean isUntouched = previous.writer() == NO_AUTHOR && previous.reinserter() == NO_AUTHOR;
            minOffsets[index] = isUntouched ? previous.offset() + previous.length() : minOffsets[index - 1];
        }
        int maxOffset = Integer.MAX_VALUE;
        int end = text.length();
        for (int index = spans.size() - 1; index >= 0; index--) {
            Span span = spans.get(index);
            if (span.writer() != NO_AUTHOR) {
                // A user who backspaces a word and types another may begin with the same characters.
                boolean isRetyped = span.reinserter() != NO_AUTHOR
                        && span.reinserter() == inserters[index + 1]
                        && isWithinWord(text, end - span.length(), end);
                inserters[index] = isRetyped ? span.reinserter() : span.writer();
            } else if (span.isMoved()
                    || span.offset() < minOffsets[index]
                    || span.offset() + span.length() > maxOffset) {
                inserters[index] = span.reinserter();
            } else {
                maxOffset = span.offset();
            }
            end -= span.length();
        }
        return inserters;
    }

    /** Returns whether one word contains the characters from {@code start} through {@code end}. */
    private static boolean isWithinWord(ChunkedText text, int start, int end) {
        for (int index = end; index > start; index--) {
            if (text.isWordBoundary(index)) {
                return false;
            }
        }
        return true;
    }

    /** Credits the first and the last word of the range to the authors of the separations there. If it is one word, the later counts. */
    private void addInsert(
            ChunkedText text, int start, int end, int inserter, @Nullable Separation first, @Nullable Separation last) {
        int index = start;
        if (first != null) {
            do {
                index++;
            } while (index < end && !text.isWordBoundary(index));
            Separation latest = last != null && index == end && last.ordinal() > first.ordinal() ? last : first;
            changes.addSpan(ChangeList.INSERT, latest.author(), index - start);
        }
        if (last != null && index < end) {
            int wordStart = end - 1;
            while (wordStart > index && !text.isWordBoundary(wordStart)) {
                wordStart--;
            }
            changes.addSpan(ChangeList.INSERT, inserter, wordStart - index);
            changes.addSpan(ChangeList.INSERT, last.author(), end - wordStart);
        } else {
            changes.addSpan(ChangeList.INSERT, inserter, end - index);
        }
    }

    private void addRetain(Span span) {
        for (Span deleted : deleters.readSpans(span.offset() - earlierIndex)) {
            changes.addSpan(ChangeList.DELETE, deleted.writer(), deleted.length());
        }
        deleters.readSpans(span.length());
        changes.addSpan(ChangeList.RETAIN, NO_AUTHOR, span.length());
        earlierIndex = span.offset() + span.length();
    }
}
