package dev.lattice.history;

import dev.lattice.history.DeclaredSources.Source;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Gives the inserts of one declared edit the history of their sources. A source counts only if it equals the inserted text,
 * and only for characters that the edit's author has deleted, so a copy belongs to the user who inserted it.
 */
final class SourceTracer {
    private final Authors authors;
    private final int author;
    private final DeletedCharacters deleted;
    private final CostMeter meter;

    /** The sources whose captured text equals their part of the inserts. */
    private final List<Source> sources = new ArrayList<>();

    /** The captured text of those sources, joined. */
    private final ContentCursor capturedContent;

    private final Span.Cursor capturedSpans;
    private int sourceIndex;
    private int insertOffset;

    SourceTracer(
            Delta edit,
            List<Source> declared,
            Authors authors,
            int author,
            DeletedCharacters deleted,
            CostMeter meter) {
        this.authors = authors;
        this.author = author;
        this.deleted = deleted;
        this.meter = meter;
        String insertedText = edit.getInsertedText();
        DeltaBuilder content = Delta.builder();
        List<Span> spans = new ArrayList<>();
        for (Source source : declared) {
            CapturedText capture = source.capture;
            if (capture != null && insertedText.startsWith(capture.content().getInsertedText(), source.insertOffset)) {
                sources.add(source);
                spans.addAll(capture.spans());
                for (Component insert : capture.content().getComponents()) {
                    content.append(insert);
                }
            }
        }
        capturedContent = new ContentCursor(content.build());
        capturedSpans = new Span.Cursor(spans);
    }

    /** Returns the history of the edit's next contiguous inserts, which lie between {@code anchor} and the character {@code nextId}, at {@code baseIndex} before the edit. */
    List<Span> traceInsertion(Delta inserted, int baseIndex, long anchor, long nextId) {
        int endOffset = insertOffset + inserted.getInsertedLength();
        boolean isMove = !returnsToPosition(endOffset, baseIndex, anchor, nextId);
        // A short text means something else at another position, so it is its inserter's. Its formats keep their
        // authors.
        boolean keepsWriters = !isMove || inserted.getInsertedLength() >= RecentDeletions.MIN_MOVE_LENGTH;
        var insertedContent = new ContentCursor(inserted);
        List<Span> result = new ArrayList<>();
        while (insertOffset < endOffset) {
            Source source = sourceIndex < sources.size() ? sources.get(sourceIndex) : null;
            if (source == null || insertOffset < source.insertOffset) {
                int length = Math.min(endOffset, source == null ? endOffset : source.insertOffset) - insertOffset;
                result.add(authors.createSpan(author, length));
                insertedContent.skipText(length);
                insertOffset += length;
                continue;
            }
            int length = Math.min(endOffset, source.getEndOffset()) - insertOffset;
            List<Span> returned = new ArrayList<>();
            for (Span span : capturedSpans.readSpans(length)) {
                returned.add(
                        deleted.removeSpan(span) && keepsWriters
                                ? span.reinsert(author, isMove)
                                : authors.createSpan(author, span.length()).withFormats(span.formats()));
            }
            result.addAll(FormatCredits.creditFormats(returned, capturedContent, insertedContent, author, null, meter));
            insertOffset += length;
            sourceIndex += insertOffset == source.getEndOffset() ? 1 : 0;
        }
        return result;
    }

    /** Returns whether a source of the inserts before {@code endOffset} was at their position. */
    private boolean returnsToPosition(int endOffset, int baseIndex, long anchor, long nextId) {
        for (int index = sourceIndex; index < sources.size() && sources.get(index).insertOffset < endOffset; index++) {
            CapturedText capture = Objects.requireNonNull(sources.get(index).capture);
            if (capture.anchor() == anchor || capture.nextId() == nextId) {
                return true;
            }
        }
        // A transformation costs more, so it decides only if both neighbours have changed.
        return sourceIndex < sources.size()
                && sources.get(sourceIndex).insertOffset < endOffset
                && Objects.requireNonNull(sources.get(sourceIndex).capture)
                        .range()
                        .containsIndex(baseIndex);
    }
}
