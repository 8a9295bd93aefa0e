package dev.lattice.history;

import static dev.lattice.history.ChangeList.NO_AUTHOR;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.store.BufferedDocument;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replays edits, and keeps for each character who wrote it and who set each of its formats. A user is credited with the net
 * effect of an edit: text that an undo, a paste or a restore brings back keeps its history.
 */
final class Attribution {
    /** Decoding one component and applying it to the content. */
    private static final int COMPONENT_COST = 15;

    private static final int DELETION_COST = 30;
    private static final int FORMAT_COST = 10;

    private final Authors authors;
    private final WordEditors wordEditors;
    private final CostMeter meter;
    private final BufferedDocument content;
    private final SpanTree spans;

    /** Covers the first version. A span's {@code writer} is who deleted that text last. */
    private final SpanTree deleters;

    private final RecentDeletions recentDeletions;

    /** The text of {@code firstVersion} is {@code writer}'s. */
    Attribution(Authors authors, WordEditors wordEditors, Document firstVersion, int writer, CostMeter meter) {
        this.authors = authors;
        this.wordEditors = wordEditors;
        this.meter = meter;
        content = new BufferedDocument(firstVersion.createSnapshot());
        spans = new SpanTree(authors.createSpan(writer, content.getLength()), meter);
        deleters = new SpanTree(Span.create(content.getLength(), NO_AUTHOR, 0), meter);
        recentDeletions = new RecentDeletions(meter);
    }

    /** {@code restored} is the source version, if the edit is a restore. */
    void applyEdit(Delta edit, int author, @Nullable RestoredVersion restored) {
        meter.addCost((long) COMPONENT_COST * edit.getComponentCount());
        meter.addScanCost(edit.getInsertedLength());
        if (restored == null) {
            wordEditors.recordEdit(edit, author, spans, content);
        }
        var lineChanges = new LineChanges(edit, spans, content, meter);
        lineChanges.creditNewLines(author);
        // Deletions come first, because an edit can move text in either direction.
        if (restored != null || edit.getFormattedLength() > 0 || edit.getLengthChange() < edit.getInsertedLength()) {
            applyDeletionsAndFormats(edit, author, restored);
        }
        applyInsertions(edit, author, restored);
        recentDeletions.recordEdit(edit, author);
        content.applyAccepted(edit);
        lineChanges.inheritFormats(author);
    }

    private void applyInsertions(Delta edit, int author, @Nullable RestoredVersion restored) {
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
                spans.insertSpans(
                        index,
                        restored == null
                                ? traceInsertion(inserted, author, spans.getAnchor(index), baseIndex)
                                : restored.readInsertedSpans(inserted.getInsertedLength()).stream()
                                        .map(span -> span.restore(author))
                                        .toList());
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
    }

    /** Returns the memory that the results of {@link #getContent} and {@link #listSpans} can hold. */
    long estimateVersionBytes() {
        return content.estimateHeapBytes() + spans.getByteCount();
    }

    Document getContent() {
        return content.createSnapshot();
    }

    List<Span> listSpans() {
        return spans.listSpans();
    }

    /** Returns {@link #listSpans} with each copy of a character credited to the user who inserted it. */
    List<Span> listCreditedSpans() {
        return CopyCredits.creditCopies(listSpans(), authors, meter);
    }

    /** Returns spans that cover the first version, whose {@code writer} deleted that text or moved it away. */
    List<Span> listDeleters() {
        for (Span span : spans.listSpans()) {
            if (span.isMoved()) {
                recordDeleter(span, span.reinserter());
            }
        }
        return deleters.listSpans();
    }

    private void applyDeletionsAndFormats(Delta edit, int author, @Nullable RestoredVersion restored) {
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
                removed.forEach(span -> recordDeleter(span, author));
                meter.addCost(DELETION_COST);
                Delta deleted = readSlice(oldContent, contentIndex, length);
                recentDeletions.addDeletion(
                        new Deletion(author, spans.getAnchor(index), removed, deleted), contentIndex);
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
            spans.insertSpans(position, creditFormats(removed, before, after, author, source.formats()));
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
                    recordDeleter(current, author);
                }
                spans.insertSpan(
                        position + offset, isReplaced ? original.restore(author).withFormats(formats) : current);
                offset += current.length();
            }
            position += offset;
        }
    }

    private void recordDeleter(Span span, int author) {
        if (span.writer() == NO_AUTHOR) {
            deleters.removeRange(span.offset(), span.length());
            deleters.insertSpan(span.offset(), Span.create(span.length(), author, span.offset()));
        }
    }

    /** Returns the history of {@code inserted}, which is that of its author's deletions as far as it brings them back. */
    private List<Span> traceInsertion(Delta inserted, int author, long anchor, int baseIndex) {
        String text = inserted.getInsertedText();
        List<Deletion> undone = recentDeletions.takeUndone(author, anchor, baseIndex, text);
        if (!undone.isEmpty()) {
            return returnDeletions(undone, inserted, false);
        }
        if (text.length() >= RecentDeletions.MIN_PASTE_LENGTH) {
            Deletion cut = recentDeletions.takeCut(author, text);
            if (cut != null) {
                List<Span> moved = returnDeletions(List.of(cut), inserted, true);
                // Short text is its inserter's, but its formats keep their authors.
                return text.length() >= RecentDeletions.MIN_MOVE_LENGTH
                        ? moved
                        : moved.stream()
                                .map(span -> authors.createSpan(author, span.length())
                                        .withFormats(span.formats()))
                                .toList();
            }
            Deletion revised = recentDeletions.findRevised(author, anchor);
            if (revised != null && !revised.isCompared) {
                List<Span> revision = traceRevision(revised, inserted, revised.anchor != anchor);
                if (!revision.isEmpty()) {
                    return revision;
                }
            }
        }
        return List.of(authors.createSpan(author, text.length()));
    }

    private List<Span> returnDeletions(List<Deletion> deletions, Delta inserted, boolean isMove) {
        int author = deletions.get(0).author;
        List<Span> returned = new ArrayList<>();
        DeltaBuilder deleted = Delta.builder();
        for (Deletion deletion : deletions) {
            returned.addAll(reinsertSpans(deletion.spans, author, isMove));
            deletion.content.getComponents().forEach(deleted::append);
        }
        return creditFormats(returned, new ContentCursor(deleted.build()), new ContentCursor(inserted), author, null);
    }

    /**
     * Returns the history of {@code inserted}, whose words keep theirs where {@code revised} has them too. Text at another
     * position is a revision only if half of it is unchanged, or it has all of {@code revised}; otherwise the result is empty.
     */
    private List<Span> traceRevision(Deletion revised, Delta inserted, boolean isMove) {
        int oldLength = revised.text.length();
        int newLength = inserted.getInsertedLength();
        int minEqualLength = isMove
                ? Math.max(Math.min(oldLength, Math.max(oldLength, newLength) / 2), RecentDeletions.MIN_MOVE_LENGTH)
                : 0;
        if (Math.min(oldLength, newLength) < minEqualLength) {
            return List.of();
        }
        revised.isCompared = true;
        var before = new ContentCursor(revised.content);
        var after = new ContentCursor(inserted);
        long initialBytes = meter.getByteCount();
        List<Hunk> hunks = new ArrayList<>(HunkCleanup.cleanHunks(
                before.getText(),
                after.getText(),
                NetDifference.findHunks(before.getText(), after.getText(), List.of(), meter)));
        meter.releaseBytes(meter.getByteCount() - initialBytes);
        int equalLength =
                newLength - hunks.stream().mapToInt(Hunk::getLaterLength).sum();
        if (equalLength < minEqualLength) {
            return List.of();
        }
        // The words that two different passages have in common must not align the versions, so they count as moved.
        boolean isDisplaced = isMove || equalLength < Math.min(oldLength, newLength) / 2;
        hunks.add(new Hunk(oldLength, oldLength, newLength, newLength));
        List<Span> result = new ArrayList<>();
        var oldSpans = new Span.Cursor(revised.spans);
        int oldIndex = 0;
        for (Hunk hunk : hunks) {
            List<Span> equalSpans = oldSpans.readSpans(hunk.earlierStart() - oldIndex);
            // Two different passages have spaces in common.
            boolean isBlank = !equalSpans.isEmpty()
                    && revised.text
                            .substring(oldIndex, hunk.earlierStart())
                            .chars()
                            .allMatch(unit -> unit == ' ');
            if (isBlank) {
                equalSpans = List.of(authors.createSpan(revised.author, hunk.earlierStart() - oldIndex));
            }
            result.addAll(creditFormats(
                    reinsertSpans(equalSpans, revised.author, isDisplaced), before, after, revised.author, null));
            oldSpans.readSpans(hunk.getEarlierLength());
            before.skipText(hunk.getEarlierLength());
            after.skipText(hunk.getLaterLength());
            if (hunk.getLaterLength() > 0) {
                result.add(authors.createSpan(revised.author, hunk.getLaterLength()));
            }
            oldIndex = hunk.earlierEnd();
        }
        return result;
    }

    private static List<Span> reinsertSpans(List<Span> deleted, int author, boolean isMove) {
        return deleted.stream().map(span -> span.reinsert(author, isMove)).toList();
    }

    /**
     * Reads the text of {@code textSpans} from both cursors. Each format that differs is credited to its author in {@code
     * restoredFormats}, or else to {@code author}.
     */
    private List<Span> creditFormats(
            List<Span> textSpans,
            ContentCursor before,
            ContentCursor after,
            int author,
            @Nullable FormatChange restoredFormats) {
        List<Span> result = new ArrayList<>();
        for (Span span : textSpans) {
            for (int start = 0; start < span.length(); ) {
                int length = Math.min(span.length() - start, Math.min(before.getRunLength(), after.getRunLength()));
                Span piece = span.getSlice(start, start + length);
                FormatChange formats = span.formats();
                if (!before.getAttributes().equals(after.getAttributes())) {
                    Map<String, @Nullable Object> oldValues =
                            before.getAttributes().toMap();
                    Attributes change = RestoringEdit.computeChange(before.getAttributes(), after.getAttributes());
                    for (Map.Entry<String, @Nullable Object> entry :
                            change.toMap().entrySet()) {
                        String key = entry.getKey();
                        meter.addCost(FORMAT_COST);
                        FormatChange restored = FormatChange.find(restoredFormats, key);
                        int formatter = restored == null ? author : restored.author();
                        formats = FormatChange.addChange(
                                formats, key, oldValues.get(key), entry.getValue(), formatter, author);
                    }
                }
                result.add(piece.withFormats(formats));
                before.skipText(length);
                after.skipText(length);
                start += length;
            }
        }
        return result;
    }
}
