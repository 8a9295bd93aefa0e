package dev.lattice.sequencer.history;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/** What a restore brings back from its source version: the history of the text that was deleted since, and of the formats. */
final class RestoredVersion {
    private final Delta deletedContent;
    private final Span.Cursor deletedSpans;
    private final TreeSet<Span> formattedSpans =
            new TreeSet<>(Comparator.comparingInt(Span::writer).thenComparingInt(Span::offset));

    /** {@code changes} lead from {@code content}, whose history is {@code spans}, to the restore's base. */
    RestoredVersion(Document content, List<Span> spans, ChangeList changes) {
        var cursor = new Span.Cursor(spans);
        DeltaBuilder deleted = Delta.builder();
        List<Span> selectedSpans = new ArrayList<>();
        int position = 0;
        for (int index = 0; index < changes.getSpanCount(); index++) {
            int length = changes.getKind(index) == ChangeList.INSERT ? 0 : changes.getLength(index);
            List<Span> passedSpans = cursor.readSpans(length);
            if (changes.getKind(index) == ChangeList.DELETE) {
                content.getSlice(position, position + length).getComponents().forEach(deleted::append);
                selectedSpans.addAll(passedSpans);
            }
            position += length;
        }
        deletedContent = deleted.build();
        deletedSpans = new Span.Cursor(selectedSpans);
        spans.stream().filter(span -> span.formats() != null).forEach(formattedSpans::add);
    }

    /** Any client may choose a restore's ID, so the content must match. */
    boolean isRestoredBy(Delta edit) {
        DeltaBuilder inserted = Delta.builder();
        edit.getComponents().stream().filter(Component::isInsert).forEach(inserted::append);
        return deletedContent.equals(inserted.build());
    }

    /** Returns the history of the restore's next {@code length} inserted characters. */
    List<Span> readSpans(int length) {
        return deletedSpans.readSpans(length);
    }

    /** Returns who had set {@code key} on the start of {@code span}, or {@code restorer} if nobody had. */
    int findFormatAuthor(Span span, String key, int restorer) {
        Span source = formattedSpans.floor(span);
        boolean isCovered =
                source != null && source.writer() == span.writer() && span.offset() < source.offset() + source.length();
        FormatChange change = source != null && isCovered ? FormatChange.find(source.formats(), key) : null;
        return change == null ? restorer : change.author();
    }
}
