package dev.lattice.sequencer.conflict;

import dev.lattice.ot.WordBoundaries;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.TextSearch;
import dev.lattice.sequencer.conflict.Side.WordChange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Decides whether the inserts of both sides in one passage, in which neither deleted, can stand together.
 *
 * @param isTyped whether theirs came as several keystrokes, so that more may follow
 */
record InsertComparison(
        DocumentText base,
        Passage passage,
        Side mine,
        Side theirs,
        boolean isTyped,
        Supplier<BaseCarets> carets,
        CostMeter meter) {
    /** Divides a text into words or sentences. */
    private interface Splitter {
        void visitParts(String text, Consumer<String> visitor);
    }

    private static final int BYTES_PER_SET_ENTRY = 96;

    /** Shows whether the passage starts and ends between sentences. */
    private static final int CONTEXT_LENGTH = 8;

    private static final int MAX_LABEL_LENGTH = 24;
    private static final Pattern LABEL = Pattern.compile("\\h*((\\S+\\h)?\\p{Nd}[\\p{Nd}.]*|\\p{L}{1,4})\\.\\h*");

    private static final String CLOSING_PUNCTUATION = "\"'”’»)]」";

    /** {@code writtenTexts} are the passage as each side had it. */
    boolean areCompatible(String mergedText, List<String> writtenTexts) {
        if (repeatsText()) {
            return false;
        }
        return hasOnlyWrittenParts(
                        addContext(mergedText),
                        writtenTexts.stream().map(this::addContext).toList(),
                        this::visitSentences)
                || (!meetWithinSentence()
                        && !(hasNumber(joinWords(joinInserts(mine))) && hasNumber(joinWords(joinInserts(theirs))))
                        && !hasPrefix()
                        && hasOnlyWrittenParts(mergedText, writtenTexts, this::visitWords));
    }

    /** Returns the ends of the inserts in the merged version if each began a sentence, or else an empty list. */
    List<Integer> listSentenceEnds() {
        List<Integer> ends = new ArrayList<>();
        if (passage.changes().size() != 2 || repeatsText()) {
            return ends;
        }
        for (WordChange change : passage.changes()) {
            TextChange insert = change.parts().get(0);
            if (change.parts().size() > 1
                    || !isBetweenSentences(base, carets.get().skipRunsBefore(insert.start()))) {
                return List.of();
            }
            ends.add(change.side().mergedIndexes.mapEnd(change.sideEnd() - (change.end() - insert.end())));
        }
        return ends;
    }

    /** Returns whether {@code index} is at the start of the text, or after a sentence and at a space or an ideographic stop. */
    static boolean isBetweenSentences(DocumentText text, int index) {
        return index == 0
                || (endsWithSentence(text.subSequence(Math.max(0, index - CONTEXT_LENGTH), index))
                        && (text.charAt(index - 1) > 0x7F
                                || DocumentText.isSpace(text.charAt(index - 1))
                                || DocumentText.isSpace(text.charAt(index))));
    }

    /** Returns whether both inserts end in a period but are no sentences, as {@code 4.} and {@code Section 5.} */
    boolean areLabels() {
        return isLabel(joinInserts(mine)) && isLabel(joinInserts(theirs));
    }

    private static boolean isLabel(String text) {
        return text.length() <= MAX_LABEL_LENGTH && LABEL.matcher(text).matches();
    }

    private boolean repeatsText() {
        String myInserts = joinInserts(mine);
        String theirInserts = joinInserts(theirs);
        String myWords = joinWords(myInserts);
        String theirWords = joinWords(theirInserts);
        return (myWords.isBlank() && theirWords.isBlank())
                ? isRepeated(myInserts.strip(), theirInserts.strip())
                : isRepeated(myWords, theirWords);
    }

    private String joinInserts(Side side) {
        return passage.listParts(side).stream().map(TextChange::text).collect(Collectors.joining(" "));
    }

    /** Returns the words of {@code text}, each between spaces. */
    private String joinWords(String text) {
        meter.addBytes(4L * text.length());
        var words = new StringBuilder(" ");
        visitWords(text, word -> words.append(word).append(' '));
        return words.toString();
    }

    private boolean isRepeated(String first, String second) {
        return !first.isBlank()
                && !second.isBlank()
                && (TextSearch.containsText(first, second, meter) || TextSearch.containsText(second, first, meter));
    }

    private static boolean hasNumber(String words) {
        for (int index = 1; index < words.length(); index++) {
            if (words.charAt(index - 1) == ' ' && Character.isDigit(words.codePointAt(index))) {
                return true;
            }
        }
        return false;
    }

    private boolean hasPrefix() {
        return passage.changes().stream()
                .anyMatch(change ->
                        change.start() < change.end() && change.parts().get(0).start() == change.start());
    }

    /** Returns whether both sides inserted more than spaces between the same two tokens, other than to start a sentence each. */
    private boolean meetWithinSentence() {
        WordChange earlier = null;
        for (WordChange later : passage.changes()) {
            if (later.parts().stream().allMatch(part -> part.text().chars().allMatch(DocumentText::isSpace))) {
                continue;
            }
            if (earlier != null
                    && earlier.side() != later.side()
                    && (earlier.end() > later.start() || base.skipSpaces(earlier.end(), later.start()) == later.start())
                    && !areUnfinishedSentences(earlier, later)) {
                return true;
            }
            earlier = later;
        }
        return false;
    }

    /** Two typists who began at the end of a sentence may each be in the middle of their own. The base can have its beginning. */
    private boolean areUnfinishedSentences(WordChange earlier, WordChange later) {
        int earlierIndex = earlier.parts().get(0).start();
        int laterIndex = later.parts().get(0).start();
        int start = carets.get().skipRunsBefore(Math.min(earlierIndex, laterIndex));
        int end = carets.get().skipRunsAfter(Math.max(earlierIndex, laterIndex));
        boolean startsSentence = endsWithSentence(base.subSequence(Math.max(0, start - CONTEXT_LENGTH), start))
                || (start < earlier.start() && base.charAt(start) == '\n');
        String after = base.subSequence(end, base.skipSpaces(end, base.length()));
        boolean hasLaterRun = carets.get().skipRunsAfter(earlierIndex) > earlierIndex;
        boolean hasSpace = earlier.end() < later.start()
                || (earlier.getText() + later.getText()).chars().anyMatch(DocumentText::isSpace);
        return hasSpace && startsSentence && ((isTyped || hasLaterRun) ? !after.isEmpty() : after.indexOf('\n') >= 0);
    }

    private static boolean endsWithSentence(String text) {
        int end = text.length();
        while (end > 0 && text.charAt(end - 1) != '\n' && DocumentText.isSpace(text.charAt(end - 1))) {
            end--;
        }
        return end == 0 || followsSentenceEnd(text, end);
    }

    private static boolean followsSentenceEnd(String text, int index) {
        int last = index > 1 && CLOSING_PUNCTUATION.indexOf(text.charAt(index - 1)) >= 0 ? index - 2 : index - 1;
        return DocumentText.isSentenceEnd(text.charAt(last));
    }

    private String addContext(String text) {
        meter.addBytes(2L * text.length());
        int start = Math.max(0, base.skipSpaces(passage.start(), 0) - CONTEXT_LENGTH);
        int end = Math.min(base.length(), base.skipSpaces(passage.end(), base.length()) + CONTEXT_LENGTH);
        return base.subSequence(start, passage.start()) + text + base.subSequence(passage.end(), end);
    }

    private boolean hasOnlyWrittenParts(String mergedText, List<String> writtenTexts, Splitter splitter) {
        Set<String> unwrittenParts = new HashSet<>();
        splitter.visitParts(mergedText, part -> {
            if (!unwrittenParts.contains(part)) {
                meter.addBytes(BYTES_PER_SET_ENTRY + 2L * part.length());
                unwrittenParts.add(part);
            }
        });
        writtenTexts.forEach(text -> splitter.visitParts(text, unwrittenParts::remove));
        return unwrittenParts.isEmpty();
    }

    /** Visits the words and numbers of {@code text}, without spaces and punctuation. */
    private void visitWords(String text, Consumer<String> visitor) {
        meter.addCost(text.length());
        int start = 0;
        for (int end = 1; end <= text.length(); end++) {
            if (WordBoundaries.isBoundary(text, end)) {
                if (Character.isLetterOrDigit(text.codePointAt(start))) {
                    visitor.accept(text.substring(start, end));
                }
                start = end;
            }
        }
    }

    /** A line ends a sentence too. ASCII punctuation does so only before a space, unlike that of ideographic scripts. */
    private void visitSentences(String text, Consumer<String> visitor) {
        meter.addCost(text.length());
        int start = 0;
        for (int end = 1; end <= text.length(); end++) {
            char last = text.charAt(end - 1);
            if (end == text.length()
                    || last == '\n'
                    || (followsSentenceEnd(text, end) && (last > 0x7F || DocumentText.isSpace(text.charAt(end))))) {
                String sentence =
                        text.substring(start, end).replace('\u00A0', ' ').strip();
                if (!sentence.isEmpty()) {
                    visitor.accept(sentence);
                }
                start = end;
            }
        }
    }
}
