package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.sequencer.conflict.Side.WordChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * A series of changes with neither an unchanged word nor an unchanged newline between them. Neither side changed the
 * character before it or the one after it, so it has an exact range in every version.
 */
record Passage(int start, int end, List<WordChange> changes) {
    /** Returns the passages in the order of the base. */
    static List<Passage> listPassages(DocumentText base, Side mine, Side theirs) {
        List<WordChange> changes = Stream.concat(mine.changes.stream(), theirs.changes.stream())
                .sorted(Comparator.comparingInt(WordChange::start).thenComparingInt(WordChange::end))
                .toList();
        List<Passage> passages = new ArrayList<>();
        for (int index = 0; index < changes.size(); ) {
            int firstIndex = index;
            WordChange last = changes.get(index++);
            for (; index < changes.size() && !hasSeparator(base, last, changes.get(index)); index++) {
                last = changes.get(index).end() >= last.end() ? changes.get(index) : last;
            }
            passages.add(new Passage(changes.get(firstIndex).start(), last.end(), changes.subList(firstIndex, index)));
        }
        return passages;
    }

    /** The digit groups of a number are one word. */
    private static boolean hasSeparator(DocumentText base, WordChange earlier, WordChange later) {
        int afterIndex = earlier.findNumberEnd(base, later.start());
        int beforeIndex =
                afterIndex < later.start() ? DigitGroups.skipGroups(base, later.start(), afterIndex) : afterIndex;
        for (int index = afterIndex; index < beforeIndex; index++) {
            if (base.charAt(index) == '\n' || Character.isLetterOrDigit(Character.codePointAt(base, index))) {
                return true;
            }
        }
        return false;
    }

    List<WordChange> listChanges(Side side) {
        return changes.stream().filter(change -> change.side() == side).toList();
    }

    List<TextChange> listParts(Side side) {
        return listChanges(side).stream()
                .flatMap(change -> change.parts().stream())
                .toList();
    }

    boolean isChangedByBoth() {
        return changes.stream()
                .anyMatch(change -> change.side() != changes.get(0).side());
    }

    boolean hasOnlyInserts() {
        return changes.stream().flatMap(change -> change.parts().stream()).allMatch(TextChange::isInsert);
    }

    /** Returns whether one of the changes only inserts. */
    boolean hasInsert() {
        return changes.stream().flatMap(change -> change.parts().stream()).anyMatch(TextChange::isInsert);
    }

    /** Returns whether {@code side} has a character of the base that {@code other} deleted. */
    boolean keepsDeletedText(Side side, Side other) {
        List<TextChange> parts = listParts(side);
        int index = 0;
        for (TextChange part : listParts(other)) {
            while (index < parts.size() && parts.get(index).end() < part.end()) {
                index++;
            }
            if (!part.isInsert() && (index == parts.size() || parts.get(index).start() > part.start())) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the two sides changed different lines, which {@code mergedText} has in their order. */
    boolean hasSeparateLines(DocumentText base, String mergedText) {
        var expected = new StringBuilder(changes.get(0).getText());
        for (int index = 1; index < changes.size(); index++) {
            WordChange earlier = changes.get(index - 1);
            WordChange later = changes.get(index);
            if (earlier.end() > later.start()
                    || (earlier.side() != later.side() && !meetAtNewline(base, earlier, later))) {
                return false;
            }
            expected.append(base.subSequence(/* start= */ earlier.end(), /* end= */ later.start()))
                    .append(later.getText());
        }
        return mergedText.contentEquals(expected);
    }

    static boolean meetAtNewline(DocumentText base, WordChange earlier, WordChange later) {
        return (base.isLineStart(earlier.end()) && earlier.side().text.isLineStart(earlier.sideEnd()))
                || (base.charAt(later.start()) == '\n' && later.side().text.charAt(later.sideStart()) == '\n');
    }

    /** Returns this passage as {@code side} has it, which must have changed it. */
    Delta getContent(Side side) {
        return readSide(side, side.unmaskedText::getSlice);
    }

    String getText(Side side) {
        return readSide(side, side.text::subSequence);
    }

    private <T> T readSide(Side side, BiFunction<Integer, Integer, T> readRange) {
        List<WordChange> own = listChanges(side);
        WordChange first = own.get(0);
        WordChange last = own.get(own.size() - 1);
        return readRange.apply(first.sideStart() - (first.start() - start), last.sideEnd() + end - last.end());
    }
}
