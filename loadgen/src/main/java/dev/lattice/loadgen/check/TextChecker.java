package dev.lattice.loadgen.check;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Replays a whole log, and compares what each entry inserts and deletes with what its typist typed and saw deleted. */
final class TextChecker {
    private final ReplayedText text = new ReplayedText();

    /** What each entry deleted, by {@code seq - 1}; null unless two typists may delete the same text. */
    private final @Nullable List<String> deletedTexts;

    TextChecker(boolean overlapsDeletes) {
        deletedTexts = overlapsDeletes ? new ArrayList<>() : null;
    }

    /**
     * Applies the next entry, and returns what is wrong with it.
     *
     * @param edit null if this generator did not record the entry's keystrokes
     */
    Optional<String> checkEntry(Delta delta, TypingRecord.@Nullable Edit edit) {
        String deletedText;
        try {
            deletedText = text.applyDelta(delta);
        } catch (IndexOutOfBoundsException exception) {
            return Optional.of("reaches beyond the end of the text");
        }
        Optional<String> defect =
                edit == null ? Optional.empty() : findDefect(edit, delta.getInsertedText(), deletedText);
        if (deletedTexts != null) {
            deletedTexts.add(deletedText);
        }
        return defect;
    }

    /** Returns whether {@code delta}, the next entry, only deletes runs that the remaining text has too. */
    boolean deletesOnlySecondCopies(Delta delta) {
        var remainingText = new StringBuilder(text.getText());
        List<String> deletedRuns = new ArrayList<>();
        int index = 0;
        for (Component component : delta.getComponents()) {
            if (component.isDelete() && index + component.length() <= remainingText.length()) {
                deletedRuns.add(remainingText.substring(index, index + component.length()));
                remainingText.delete(index, index + component.length());
            } else {
                index += component.length();
            }
        }
        return delta.getInsertedLength() + delta.getFormattedLength() == 0
                && deletedRuns.stream().allMatch(run -> remainingText.indexOf(run) >= 0);
    }

    String getText() {
        return text.getText();
    }

    private Optional<String> findDefect(TypingRecord.Edit edit, String insertedText, String deletedText) {
        if (!subtractCodePoints(insertedText, edit.insertedText()).isEmpty()) {
            return Optional.of("inserts other characters than were typed");
        }
        // An insert and its deletion cancel each other if they are composed into one edit.
        String removedText = deletedText + subtractCodePoints(edit.insertedText(), insertedText);
        if (!subtractCodePoints(removedText, edit.deletedText()).isEmpty()) {
            return Optional.of("deletes or omits characters that its typist did not delete");
        }
        String keptText = subtractCodePoints(edit.deletedText(), removedText);
        if (deletedTexts != null) {
            for (int index = (int) edit.seenSeq(); index < deletedTexts.size() && !keptText.isEmpty(); index++) {
                keptText = subtractCodePoints(keptText, deletedTexts.get(index));
            }
        }
        return keptText.isEmpty()
                ? Optional.empty()
                : Optional.of("keeps characters that its typist deleted, and no concurrent entry did");
    }

    /** Returns {@code minuend} without one occurrence of each code point of {@code subtrahend}. */
    private static String subtractCodePoints(String minuend, String subtrahend) {
        if (minuend.equals(subtrahend)) {
            return "";
        } else if (subtrahend.isEmpty()) {
            return minuend;
        }
        var counts = new HashMap<Integer, Integer>();
        subtrahend.codePoints().forEach(codePoint -> counts.merge(codePoint, 1, Integer::sum));
        var difference = new StringBuilder();
        minuend.codePoints()
                .filter(codePoint -> counts.merge(codePoint, -1, Integer::sum) < 0)
                .forEach(difference::appendCodePoint);
        return difference.toString();
    }
}
