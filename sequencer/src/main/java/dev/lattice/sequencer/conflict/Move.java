package dev.lattice.sequencer.conflict;

import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.conflict.Side.WordChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A change to text that the other side has moved, which a delta shows as a delete and an unrelated insert.
 *
 * @param change in {@code source}, by the side that did not make this move
 * @param target the passage in which the mover inserted {@code context}
 * @param context base text that has the changed words at {@code [offset, offset + length)}
 */
record Move(Passage source, WordChange change, Passage target, Side mover, String context, int offset, int length) {
    private static final int CONTEXT_WORD_COUNT = 3;

    /** Shorter text recurs by chance. */
    private static final int MIN_CONTEXT_LENGTH = 12;

    /** Finds the moves out of passages that both sides changed. */
    static final class Finder {
        private record Insertion(Passage passage, Side side, String text) {}

        private final DocumentText base;
        private final CostMeter meter;
        private final List<Insertion> insertions = new ArrayList<>();

        Finder(DocumentText base, List<Passage> passages, CostMeter meter) {
            this.base = base;
            this.meter = meter;
            for (Passage passage : passages) {
                passage.changes().stream()
                        .filter(change -> change.sideEnd() - change.sideStart() >= MIN_CONTEXT_LENGTH)
                        .forEach(change -> insertions.add(new Insertion(passage, change.side(), change.getText())));
            }
        }

        List<Move> findMoves(Passage source) {
            List<Move> moves = new ArrayList<>();
            for (WordChange removal : source.changes()) {
                if (removal.end() - removal.start() >= MIN_CONTEXT_LENGTH) {
                    meter.addCost(source.changes().size());
                    source.changes().stream()
                            .filter(change -> change.side() != removal.side())
                            .forEach(change -> findMove(source, removal, change).ifPresent(moves::add));
                }
            }
            return moves;
        }

        private Optional<Move> findMove(Passage source, WordChange removal, WordChange change) {
            int start = Math.max(removal.start(), change.start());
            int end = Math.min(removal.end(), change.end());
            boolean isInside = start == change.start() && end == change.end();
            // Of a change that reaches beyond the moved text, only a deletion has a wording for that text.
            if (!isInside && (start >= end || change.sideEnd() > change.sideStart())) {
                return Optional.empty();
            }
            int left = skipWords(start, removal.start());
            int right = skipWords(end, removal.end());
            // The mover may have changed the words on one side.
            for (int[] range : new int[][] {{left, right}, {left, end}, {start, right}}) {
                String padded = base.subSequence(range[0], range[1]);
                // A cut and its paste often differ in the spaces and newlines at their ends.
                String context = padded.strip();
                int contextStart = range[1] - padded.stripLeading().length();
                int offset = Math.min(Math.max(0, start - contextStart), context.length());
                int length = Math.min(Math.max(offset, end - contextStart), context.length()) - offset;
                Optional<Move> move = findTarget(source, removal.side(), context)
                        .map(target -> new Move(source, change, target, removal.side(), context, offset, length));
                if (move.isPresent()) {
                    return move;
                }
            }
            return Optional.empty();
        }

        /**
         * Returns the changes of {@code side} in {@code source} with the words around them, if the other side has removed
         * all of that. A paste of that text would revert them.
         */
        Optional<Passage> findCutContext(Passage source, Side side) {
            List<WordChange> changes = source.listChanges(side);
            int start = changes.get(0).start();
            int end = changes.get(changes.size() - 1).end();
            return source.changes().stream()
                    .filter(removal -> removal.side() != side && removal.start() <= start && end <= removal.end())
                    .findFirst()
                    .map(removal ->
                            new Passage(skipWords(start, removal.start()), skipWords(end, removal.end()), changes))
                    .map(context -> stripContext(context, start, end))
                    .filter(context ->
                            context.end() - context.start() >= Math.max(MIN_CONTEXT_LENGTH, end - start + 1));
        }

        private Passage stripContext(Passage context, int changeStart, int changeEnd) {
            return new Passage(
                    changeStart
                            - base.subSequence(context.start(), changeStart)
                                    .stripLeading()
                                    .length(),
                    changeEnd
                            + base.subSequence(changeEnd, context.end())
                                    .stripTrailing()
                                    .length(),
                    context.changes());
        }

        /** Returns a passage other than {@code source} in which {@code side} inserted {@code text}. */
        Optional<Passage> findTarget(Passage source, Side side, String text) {
            for (Insertion insertion : text.length() < MIN_CONTEXT_LENGTH ? List.<Insertion>of() : insertions) {
                meter.addCost(1 + insertion.text().length() / Long.SIZE);
                if (insertion.side() == side
                        && insertion.passage().start() != source.start()
                        && insertion.text().contains(text)) {
                    return Optional.of(insertion.passage());
                }
            }
            return Optional.empty();
        }

        private int skipWords(int index, int limit) {
            int step = Integer.signum(limit - index);
            int position = index;
            for (int wordCount = 0; wordCount < CONTEXT_WORD_COUNT && position != limit; ) {
                int next = base.findBoundary(position + step, limit);
                meter.addCost(Math.abs(next - position));
                wordCount += Character.isLetterOrDigit(base.charAt(Math.min(position, next))) ? 1 : 0;
                position = next;
            }
            return position;
        }
    }
}
