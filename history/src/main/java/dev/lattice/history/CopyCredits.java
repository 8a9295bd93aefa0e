package dev.lattice.history;

import static dev.lattice.history.ChangeList.NO_AUTHOR;

import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * One deletion can return several times, by a paste and by an undo. Its writer is credited with each character once, and a
 * further occurrence is a copy, which belongs to the user who inserted it.
 */
final class CopyCredits {
    /** The first occurrence of a character in this order is its original. */
    private static final List<Predicate<Span>> PRECEDENCE = List.of(
            span -> span.reinserter() == NO_AUTHOR,
            span -> span.reinserter() != NO_AUTHOR && !span.isMoved(),
            span -> span.reinserter() != NO_AUTHOR && span.isMoved());

    private static final int SPAN_COST = 3;

    private final Int2ObjectHashMap<BitSet> creditedOffsetsByWriter = new Int2ObjectHashMap<>();
    private final Authors authors;
    private final CostMeter meter;

    private CopyCredits(Authors authors, CostMeter meter) {
        this.authors = authors;
        this.meter = meter;
    }

    static List<Span> creditCopies(List<Span> spans, Authors authors, CostMeter meter) {
        meter.addCost((long) SPAN_COST * spans.size());
        var credits = new CopyCredits(authors, meter);
        List<List<Span>> pieces = new ArrayList<>(Collections.nCopies(spans.size(), List.of()));
        for (Predicate<Span> hasPrecedence : PRECEDENCE) {
            for (int index = 0; index < spans.size(); index++) {
                if (hasPrecedence.test(spans.get(index))) {
                    pieces.set(index, credits.creditSpan(spans.get(index)));
                }
            }
        }
        return pieces.stream().flatMap(List::stream).toList();
    }

    private List<Span> creditSpan(Span span) {
        // Text of the first version has no writer to credit.
        if (span.writer() == NO_AUTHOR) {
            return List.of(span);
        }
        BitSet creditedOffsets = creditedOffsetsByWriter.computeIfAbsent(span.writer(), writer -> new BitSet());
        BitSet copiedIndexes = creditedOffsets.get(span.offset(), span.offset() + span.length());
        int oldBitCount = creditedOffsets.size();
        creditedOffsets.set(span.offset(), span.offset() + span.length());
        meter.addBytes((creditedOffsets.size() - oldBitCount) / Byte.SIZE);
        if (copiedIndexes.isEmpty()) {
            return List.of(span);
        }
        List<Span> pieces = new ArrayList<>();
        for (int start = 0; start < span.length(); ) {
            boolean isCopy = copiedIndexes.get(start);
            int nextIndex = isCopy ? copiedIndexes.nextClearBit(start) : copiedIndexes.nextSetBit(start);
            int end = nextIndex < 0 ? span.length() : nextIndex;
            Span piece = isCopy
                    ? authors.createSpan(span.reinserter(), end - start).withFormats(span.formats())
                    : span.getSlice(start, end);
            meter.addBytes(piece.estimateBytes());
            pieces.add(piece);
            start = end;
        }
        return pieces;
    }
}
