package dev.lattice.history;

import static dev.lattice.history.ChangeList.NO_AUTHOR;

import dev.lattice.history.DeclaredSources.Source;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.store.BufferedDocument;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Replays edits, and keeps for each character who wrote it and who set each of its formats. A user is credited with the net
 * effect of an edit: text that an undo, a paste or a restore brings back keeps its history.
 */
final class Attribution {
    /** Decoding one component and applying it to the content. */
    private static final int COMPONENT_COST = 15;

    private static final int DELETION_COST = 30;

    /** Returns the history of one edit's contiguous inserts, which are at {@code baseIndex} before the edit and at {@code index} after it. */
    private interface InsertionTracer {
        List<Span> traceInsertion(Delta inserted, int index, int baseIndex);
    }

    private final Authors authors;
    private final WordEditors wordEditors;
    private final CostMeter meter;
    private final BufferedDocument content;
    private final SpanTree spans;

    /** Covers the first version. A span's {@code writer} is who deleted that text last, and its {@code formats} are from then. */
    private final SpanTree deleters;

    private final RecentChanges recentChanges;
    private final RecentDeletions recentDeletions;
    private final SourceGuesser sourceGuesser;

    /** Only for the authors who declare sources. */
    private final Int2ObjectHashMap<DeletedCharacters> deletedByAuthor = new Int2ObjectHashMap<>();

    /** The text of {@code firstVersion} is {@code writer}'s. */
    Attribution(Authors authors, WordEditors wordEditors, Document firstVersion, int writer, CostMeter meter) {
        this.authors = authors;
        this.wordEditors = wordEditors;
        this.meter = meter;
        content = new BufferedDocument(firstVersion.createSnapshot());
        spans = new SpanTree(authors.createSpan(writer, content.getLength()), meter);
        deleters = new SpanTree(Span.create(content.getLength(), NO_AUTHOR, 0), meter);
        recentChanges = new RecentChanges(meter);
        recentDeletions = new RecentDeletions(recentChanges, meter);
        sourceGuesser = new SourceGuesser(authors, recentDeletions, meter);
    }

    /** Call before each edit of an author who declares a source in the replay. */
    void trackDeletions(int author) {
        deletedByAuthor.computeIfAbsent(author, unused -> new DeletedCharacters(meter));
    }

    /**
     * @param restored the source version, if the edit is a restore
     * @param sources null if the edit's client cannot declare any
     */
    void applyEdit(Delta edit, int author, @Nullable RestoredVersion restored, @Nullable List<Source> sources) {
        meter.addCost((long) COMPONENT_COST * edit.getComponentCount());
        meter.addScanCost(edit.getInsertedLength());
        if (restored == null) {
            wordEditors.recordEdit(edit, author, spans, content);
        }
        var lineChanges = new LineChanges(edit, spans, content, meter);
        lineChanges.creditNewLines(author);
        // Deletions come first, because an edit can move text in either direction.
        if (restored != null || edit.getFormattedLength() > 0 || edit.getLengthChange() < edit.getInsertedLength()) {
            applyDeletionsAndFormats(edit, author, restored, sources == null);
        }
        applyInsertions(edit, createTracer(edit, author, restored, sources));
        recentChanges.recordEdit(edit, author);
        content.applyAccepted(edit);
        lineChanges.inheritFormats(author);
    }

    private InsertionTracer createTracer(
            Delta edit, int author, @Nullable RestoredVersion restored, @Nullable List<Source> sources) {
        if (restored != null) {
            return (inserted, index, baseIndex) -> restored.readInsertedSpans(inserted.getInsertedLength()).stream()
                    .map(span -> span.restore(author))
                    .toList();
        }
        if (sources == null) {
            return (inserted, index, baseIndex) ->
                    sourceGuesser.traceInsertion(inserted, author, spans.getAnchor(index), baseIndex);
        }
        if (sources.isEmpty()) {
            return (inserted, index, baseIndex) -> List.of(authors.createSpan(author, inserted.getInsertedLength()));
        }
        var tracer = new SourceTracer(edit, sources, authors, author, deletedByAuthor.get(author), meter);
        return (inserted, index, baseIndex) -> tracer.traceInsertion(
                inserted,
                baseIndex,
                spans.getAnchor(index),
                spans.getCharacter(index).getFirstId());
    }

    private void applyInsertions(Delta edit, InsertionTracer tracer) {
        int index = 0;
        int baseIndex = 0;
        for (int next = 0; next < edit.getComponentCount(); ) {
            Component component = edit.getComponent(next++);
            baseIndex += component.isInsert() ? 0 : component.length();
            if (component.isRetain()) {
                index += component.length();
            } else if (component.isInsert()) {
                DeltaBuilder inserts = Delta.builder().append(component);
                while (next < edit.getComponentCount()
                        && edit.getComponent(next).isInsert()) {
                    inserts.append(edit.getComponent(next++));
                }
                Delta inserted = inserts.build();
                spans.insertSpans(index, tracer.traceInsertion(inserted, index, baseIndex));
                index += inserted.getInsertedLength();
            }
        }
    }

    WordEditors getWordEditors() {
        return wordEditors;
    }

    long getSpanBytes() {
        return spans.getByteCount() + deleters.getByteCount();
    }

    /** Returns the memory of the spans and the deletions to the meter. No other call may follow. */
    void releaseMemory() {
        meter.releaseBytes(getSpanBytes() + recentDeletions.getByteCount());
        deletedByAuthor.values().forEach(deleted -> meter.releaseBytes(deleted.getByteCount()));
    }

    /** Returns the memory that the results of {@link #getContent}, {@link #listSpans} and {@link #listDeleters} can hold. */
    long estimateVersionBytes() {
        return content.estimateHeapBytes() + getSpanBytes();
    }

    Document getContent() {
        return content.createSnapshot();
    }

    List<Span> listSpans() {
        return spans.listSpans();
    }

    /** Returns null unless the range is within the text, which a client's address need not be. */
    @Nullable
    CapturedText captureText(int index, int length) {
        if (length > content.getLength() - index) {
            return null;
        }
        Span next = index + length < content.getLength() ? spans.getCharacter(index + length) : Span.SENTINEL;
        return new CapturedText(
                spans.readRange(index, length),
                readSlice(getContent(), index, length),
                spans.getAnchor(index),
                next.getFirstId(),
                recentChanges.trackRange(NO_AUTHOR, index, index + length));
    }

    /** Returns {@link #listSpans} with each copy of a character credited to the user who inserted it. */
    List<Span> listCreditedSpans() {
        return CopyCredits.creditCopies(listSpans(), authors, meter);
    }

    /**
     * Returns spans that cover the first version, whose {@code writer} deleted that text or moved it away, and whose {@code
     * formats} are the last that it had.
     */
    List<Span> listDeleters() {
        var result = new SpanTree(deleters.listSpans(), meter);
        for (Span span : spans.listSpans()) {
            if (span.writer() == NO_AUTHOR && (span.isMoved() || span.formats() != null)) {
                for (Span old : result.removeRange(span.offset(), span.length())) {
                    int deleter = span.isMoved() ? span.reinserter() : old.writer();
                    result.insertSpan(
                            old.offset(),
                            Span.create(old.length(), deleter, old.offset()).withFormats(span.formats()));
                }
            }
        }
        List<Span> listed = result.listSpans();
        result.releaseMemory();
        return listed;
    }

    private void applyDeletionsAndFormats(
            Delta edit, int author, @Nullable RestoredVersion restored, boolean guessesSources) {
        Document oldContent = getContent();
        int contentIndex = 0;
        int index = 0;
        for (Component component : edit.getComponents()) {
            if (component.isInsert()) {
                continue;
            }
            int length = component.length();
            List<Span> sources = restored == null ? List.of() : restored.readExistingSpans(length);
            if (component.isDelete()) {
                List<Span> removed = spans.removeRange(index, length);
                removed.forEach(span -> recordRemoval(span, author, restored));
                meter.addCost(DELETION_COST);
                if (guessesSources) {
                    Delta deleted = readSlice(oldContent, contentIndex, length);
                    recentDeletions.addDeletion(
                            new Deletion(author, spans.getAnchor(index), removed, deleted), contentIndex);
                }
            } else {
                if (!component.attributes().isEmpty()) {
                    applyFormats(index, readSlice(oldContent, contentIndex, length), component, author, sources);
                }
                if (restored != null) {
                    restoreHistory(index, sources, author, restored);
                }
                index += length;
            }
            contentIndex += length;
        }
        if (restored != null) {
            restoreHistory(index, restored.readExistingSpans(oldContent.getLength() - contentIndex), author, restored);
        }
    }

    private Delta readSlice(Document document, int start, int length) {
        meter.addScanCost(length);
        Delta slice = document.getSlice(start, start + length);
        meter.addCost((long) COMPONENT_COST * slice.getComponentCount());
        return slice;
    }

    /** {@code sources} cover the range if the edit is a restore, and are otherwise empty. */
    private void applyFormats(int index, Delta oldSlice, Component retain, int author, List<Span> sources) {
        var before = new ContentCursor(oldSlice);
        var after = new ContentCursor(
                oldSlice.compose(Delta.builder().append(retain).build()));
        int position = index;
        for (Span source : sources.isEmpty() ? List.of(Span.create(retain.length(), author, 0)) : sources) {
            List<Span> removed = spans.removeRange(position, source.length());
            spans.insertSpans(
                    position, FormatCredits.creditFormats(removed, before, after, author, source.formats(), meter));
            position += source.length();
        }
    }

    /** Gives the text that a restore retains from {@code index} on the history that it had in the source version. */
    private void restoreHistory(int index, List<Span> sources, int author, RestoredVersion restored) {
        int position = index;
        for (Span source : sources) {
            int offset = 0;
            for (Span current : spans.removeRange(position, source.length())) {
                Span original = source.getSlice(offset, offset + current.length());
                FormatChange formats = original.formats() == null ? current.formats() : original.formats();
                boolean isReplaced = restored.replacesHistory(current, original);
                if (isReplaced) {
                    recordRemoval(current, author, restored);
                }
                spans.insertSpan(
                        position + offset, isReplaced ? original.restore(author).withFormats(formats) : current);
                offset += current.length();
            }
            position += offset;
        }
    }

    /** Text that a restore removes keeps the deleter that it had in the source version. */
    private void recordRemoval(Span span, int author, @Nullable RestoredVersion restored) {
        DeletedCharacters deleted = deletedByAuthor.get(author);
        if (deleted != null) {
            deleted.addSpan(span);
        }
        if (span.writer() != NO_AUTHOR) {
            return;
        }
        deleters.removeRange(span.offset(), span.length());
        List<Span> earlierDeleters = restored == null
                ? List.of(Span.create(span.length(), NO_AUTHOR, span.offset()))
                : restored.readDeleters(span.offset(), span.length());
        for (Span earlier : earlierDeleters) {
            int deleter = earlier.writer() == NO_AUTHOR ? author : earlier.writer();
            deleters.insertSpan(
                    earlier.offset(),
                    Span.create(earlier.length(), deleter, earlier.offset()).withFormats(span.formats()));
        }
    }
}
