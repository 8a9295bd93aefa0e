package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.conflict.Side.WordChange;
import dev.lattice.sequencer.conflict.WordAlignment.Copy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A change to text that the other side, the mover, has deleted and inserted again, in another passage or in the same one. That
 * copy lacks the change.
 *
 * @param copy the changed text in the mover's version
 */
record Move(Overlap overlap, Copy copy) {
    Side getMover() {
        return overlap.removal().side();
    }

    /** Finds the moves out of passages that both sides changed, and the wordings that they make unsafe. */
    static final class Finder {
        /** {@code copies} are all of the side's, by {@link Copy#sideStart}. */
        private record SideCopies(WordAlignment alignment, NavigableMap<Integer, Copy> copies) {}

        private final DocumentText base;
        private final CostMeter meter;
        private final Map<Side, SideCopies> copiesBySide = new HashMap<>();

        Finder(DocumentText base, CostMeter meter) {
            this.base = base;
            this.meter = meter;
        }

        /** Call it for both sides before any other method. */
        void alignSide(Side side, List<Passage> passages) {
            var alignment = new WordAlignment(base, side, passages, meter);
            NavigableMap<Integer, Copy> copies = new TreeMap<>();
            alignment.listCopies(0, base.length()).forEach(copy -> copies.put(copy.sideStart(), copy));
            copiesBySide.put(side, new SideCopies(alignment, copies));
        }

        List<Move> findMoves(Overlap overlap) {
            Side mover = overlap.removal().side();
            int start = base.skipSpaces(overlap.start(), overlap.end());
            if (start == overlap.end()) {
                return findGap(overlap).map(gap -> new Move(overlap, gap)).stream()
                        .toList();
            }
            List<Move> moves = new ArrayList<>();
            for (Copy copy : listCopies(mover, start, overlap.end())) {
                Copy extended = includeSpaces(copy, overlap);
                if (!extended.isPhrase()) {
                    moves.add(new Move(overlap, extended));
                }
            }
            if (moves.isEmpty()) {
                getCopies(mover)
                        .alignment()
                        .findPossibleCopy(start, overlap.end())
                        .ifPresent(copy -> moves.add(new Move(overlap, includeSpaces(copy, overlap))));
            }
            return moves;
        }

        /** Returns what the side that made the change has for the copy of {@code move}, if a choice can safely restore that. */
        Optional<Delta> findChangedContent(Move move) {
            Overlap overlap = move.overlap();
            WordChange change = overlap.change();
            if (overlap.coversRemoval() || change.isDeletion()) {
                return Optional.of(Delta.EMPTY);
            }
            return overlap.coversChange()
                            && !change.shortensWord()
                            && streamInsertedCopies(change)
                                    .allMatch(copy -> change.start() <= copy.start() && copy.end() <= change.end())
                    ? Optional.of(change.getContent())
                    : Optional.empty();
        }

        /** Returns whether the wording of {@code side} lacks text that {@code mover} moved in, or has text that it moved out. */
        boolean revertsHalfOfMove(Passage passage, Side side, Side mover) {
            if (passage.listChanges(mover).stream()
                    .flatMap(this::streamInsertedCopies)
                    .anyMatch(copy ->
                            copy.isMoved() && !copy.isPhrase() && !side.changesRange(copy.start(), copy.end()))) {
                return true;
            }
            return listCopies(mover, passage.start(), passage.end()).stream()
                    .filter(copy -> copy.isMoved() && !copy.isPhrase())
                    .anyMatch(copy -> !side.changesRange(copy.start(), copy.end()) || revisesText(side, copy));
        }

        /** Returns whether {@code side} has replaced the source of {@code copy} by text that has much of it. */
        private boolean revisesText(Side side, Copy copy) {
            return listCopies(side, copy.start(), copy.end()).stream()
                    .anyMatch(own -> !own.isMoved() && 2 * (own.end() - own.start()) > copy.end() - copy.start());
        }

        /** Returns whether {@code side} has the text of the other side's {@code copy} in its passage too. */
        boolean keepsText(Side side, Copy copy) {
            return listCopies(side, copy.start(), copy.end()).stream().anyMatch(own -> !own.isMoved());
        }

        private List<Copy> listCopies(Side side, int start, int end) {
            return getCopies(side).alignment().listCopies(start, end);
        }

        private Stream<Copy> streamInsertedCopies(WordChange change) {
            return getCopies(change.side()).copies().subMap(change.sideStart(), change.sideEnd()).values().stream();
        }

        private SideCopies getCopies(Side side) {
            return Objects.requireNonNull(copiesBySide.get(side));
        }

        /** Extends {@code copy} by the spaces of {@code overlap} that the mover has too. A cut and its paste often differ in them. */
        private Copy includeSpaces(Copy copy, Overlap overlap) {
            DocumentText text = overlap.removal().side().text;
            int spaceStart = base.skipSpaces(copy.start(), overlap.start());
            int spaceEnd = base.skipSpaces(copy.end(), overlap.end());
            int before = countEqualCharacters(copy.start(), spaceStart, text, copy.sideStart());
            int after = countEqualCharacters(copy.end(), spaceEnd, text, copy.sideEnd());
            return copy.moveEnds(-before, after, spaceStart == overlap.start() && spaceEnd == overlap.end());
        }

        /** Finds an overlap without a token by the token before or after it. */
        private Optional<Copy> findGap(Overlap overlap) {
            WordChange removal = overlap.removal();
            Optional<Copy> afterToken = findGapBeside(overlap, overlap.end(), removal.start());
            Optional<Copy> beforeToken = findGapBeside(overlap, overlap.start(), removal.end());
            return afterToken
                    .or(() -> beforeToken)
                    .filter(gap ->
                            gap.isMoved() || (gap.start() < gap.end() && Objects.equals(afterToken, beforeToken)));
        }

        /** Uses the first token from {@code index}, which is the far end of {@code overlap}, toward {@code limit}. */
        private Optional<Copy> findGapBeside(Overlap overlap, int index, int limit) {
            Side mover = overlap.removal().side();
            int near = base.skipSpaces(index, limit);
            int far = base.findBoundary(near + Integer.signum(limit - near), limit);
            for (Copy token : listCopies(mover, Math.min(near, far), Math.max(near, far))) {
                int sideIndex = near + token.sideStart() - token.start();
                if (countEqualCharacters(near, index, mover.text, sideIndex) == Math.abs(index - near)) {
                    return Optional.of(
                            token.moveEnds(overlap.start() - token.start(), overlap.end() - token.end(), true));
                }
            }
            return Optional.empty();
        }

        /** Compares the base from {@code index} toward {@code limit} with {@code text}, apart from its final newline. */
        private int countEqualCharacters(int index, int limit, DocumentText text, int textIndex) {
            int maxCount = Math.min(Math.abs(limit - index), limit < index ? textIndex : text.length() - 1 - textIndex);
            for (int count = 0; count < maxCount; count++) {
                int offset = limit < index ? -1 - count : count;
                if (base.charAt(index + offset) != text.charAt(textIndex + offset)) {
                    return count;
                }
            }
            return maxCount;
        }
    }
}
