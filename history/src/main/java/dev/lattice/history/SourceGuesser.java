package dev.lattice.history;

import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayList;
import java.util.List;

/** Finds the sources of an entry that cannot declare them, by comparing its inserts with the deletions of such entries. */
final class SourceGuesser {
    private final Authors authors;
    private final RecentDeletions recentDeletions;
    private final CostMeter meter;

    SourceGuesser(Authors authors, RecentDeletions recentDeletions, CostMeter meter) {
        this.authors = authors;
        this.recentDeletions = recentDeletions;
        this.meter = meter;
    }

    /** Returns the history of {@code inserted}, which is that of its author's deletions as far as it brings them back. */
    List<Span> traceInsertion(Delta inserted, int author, long anchor, int baseIndex) {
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
        return FormatCredits.creditFormats(
                returned, new ContentCursor(deleted.build()), new ContentCursor(inserted), author, null, meter);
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
            result.addAll(FormatCredits.creditFormats(
                    reinsertSpans(equalSpans, revised.author, isDisplaced),
                    before,
                    after,
                    revised.author,
                    null,
                    meter));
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
}
