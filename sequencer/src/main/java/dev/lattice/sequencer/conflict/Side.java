package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The base with the changes of one side: the batch, or the entries that its author had not seen. */
final class Side {
    /**
     * Changes that are widened to whole words: {@code [start, end)} of the base became {@code [sideStart, sideEnd)}.
     *
     * @param parts the changes as they were made
     * @param deletedLength what those delete in all
     */
    record WordChange(
            Side side, int start, int end, int sideStart, int sideEnd, List<TextChange> parts, int deletedLength) {
        WordChange(Side side, int start, int end, int sideStart, int sideEnd, List<TextChange> parts) {
            this(
                    side,
                    start,
                    end,
                    sideStart,
                    sideEnd,
                    parts,
                    parts.stream().mapToInt(part -> part.end() - part.start()).sum());
        }

        boolean hasOnlyInserts() {
            return deletedLength == 0;
        }

        boolean hasInsert() {
            return sideEnd - sideStart > end - start - deletedLength;
        }

        String getText() {
            return side.text.subSequence(sideStart, sideEnd);
        }

        /** In text that the other side has removed, that may be the first of several Backspaces. */
        boolean shortensWord() {
            return !hasInsert() && getText().codePoints().anyMatch(Character::isLetterOrDigit);
        }

        /** Returns whether the text before this change is one word that starts with a digit, or it changes a digit group. */
        boolean changesNumber(DocumentText base) {
            return (start < end && Character.isDigit(base.charAt(start)) && base.findBoundary(start + 1, end) == end)
                    || DigitGroups.isBetweenGroups(base, start)
                    || DigitGroups.isBetweenGroups(base, end)
                    || DigitGroups.isBetweenGroups(side.text, sideStart)
                    || DigitGroups.isBetweenGroups(side.text, sideEnd);
        }

        /** Returns false if this change has only letters and spaces outside of any digits, like a wrong key after a number. */
        boolean mayChangeValue(DocumentText base) {
            return parts.stream()
                    .anyMatch(part -> !hasOnlyLettersAndSpaces(part.text())
                            || !hasOnlyLettersAndSpaces(base.subSequence(part.start(), part.end()))
                            || (part.start() > 0
                                    && Character.isDigit(base.charAt(part.start() - 1))
                                    && Character.isDigit(base.charAt(part.end()))));
        }

        /** An ideograph may be a numeral or {@link HiddenText}. */
        private static boolean hasOnlyLettersAndSpaces(String text) {
            return text.codePoints()
                    .allMatch(codePoint ->
                            codePoint == ' ' || (Character.isLetter(codePoint) && !Character.isIdeographic(codePoint)));
        }

        /** Returns whether this change attaches whole groups to a number of the base. */
        boolean addsDigitGroup(DocumentText base) {
            return start == end && changesNumber(base);
        }

        /** Returns the index in the base after the digit groups that follow this change in its number, up to {@code limit}. */
        int findNumberEnd(DocumentText base, int limit) {
            if (limit <= end) {
                return end;
            }
            int offset = sideEnd - end;
            return Math.max(
                    DigitGroups.skipGroups(base, end, limit),
                    DigitGroups.skipGroups(side.text, sideEnd, Math.min(limit + offset, side.text.length())) - offset);
        }

        boolean isDeletion() {
            return sideStart == sideEnd;
        }

        Delta getContent() {
            return side.unmaskedText.getSlice(sideStart, sideEnd);
        }
    }

    /** A change, its part and its passage. */
    private static final int BYTES_PER_COMPONENT = 128;

    /** Decides the findings. */
    final DocumentText text;

    /** Supplies their wordings. It differs from {@link #text} only by {@link HiddenText}. */
    final DocumentText unmaskedText;

    /** From this side's version to the merged one. */
    final IndexMap mergedIndexes;

    final List<WordChange> changes = new ArrayList<>();

    Side(DocumentText base, DocumentText unmaskedBase, Delta delta, IndexMap mergedIndexes, CostMeter meter) {
        this.mergedIndexes = mergedIndexes;
        meter.addBytes((long) BYTES_PER_COMPONENT * delta.getComponentCount() + 2L * delta.getInsertedLength());
        List<TextChange> parts = TextChange.listChanges(delta);
        text = base.createVersion(delta);
        unmaskedText = unmaskedBase == base ? text : unmaskedBase.createVersion(delta);
        int offset = 0;
        for (int index = 0; index < parts.size(); ) {
            int firstIndex = index;
            int start = parts.get(index).start();
            int previousEnd =
                    changes.isEmpty() ? 0 : changes.get(changes.size() - 1).end();
            while (start > previousEnd && !isCommonBoundary(base, start, offset)) {
                start--;
            }
            int sideStart = start + offset;
            int end;
            int nextStart;
            do {
                end = parts.get(index).end();
                offset += parts.get(index++).getLengthChange();
                nextStart = index < parts.size() ? parts.get(index).start() : base.length();
                while (end < nextStart && !isCommonBoundary(base, end, offset)) {
                    end++;
                }
            } while (end == nextStart && index < parts.size());
            changes.add(new WordChange(this, start, end, sideStart, end + offset, parts.subList(firstIndex, index)));
        }
    }

    /** Returns whether one change covers {@code [start, end)} of the base. */
    boolean changesRange(int start, int end) {
        var range = new WordChange(this, start, end, 0, 0, List.of());
        int match = Collections.binarySearch(changes, range, Comparator.comparingInt(WordChange::start));
        int index = match >= 0 ? match : -match - 2;
        return index >= 0 && end <= changes.get(index).end();
    }

    private boolean isCommonBoundary(DocumentText base, int index, int offset) {
        return base.isBoundary(index) && text.isBoundary(index + offset);
    }
}
