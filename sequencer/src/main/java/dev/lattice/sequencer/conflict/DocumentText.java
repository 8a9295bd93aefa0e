package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Document;
import dev.lattice.sequencer.history.WordBoundaries;
import java.util.ArrayList;
import java.util.List;

/** A view of a document's text that copies only what is read. */
record DocumentText(Document content) implements CharSequence {
    /** Returns the words and numbers of {@code text}, without spaces and punctuation. */
    static List<String> listWords(String text) {
        List<String> words = new ArrayList<>();
        int start = 0;
        for (int end = 1; end <= text.length(); end++) {
            if (WordBoundaries.isBoundary(text, end)) {
                if (Character.isLetterOrDigit(text.codePointAt(start))) {
                    words.add(text.substring(start, end));
                }
                start = end;
            }
        }
        return words;
    }

    /** Returns the first index at which {@code text} has {@code words}, if that is at word boundaries, or -1. */
    static int indexOfWords(String text, String words) {
        int index = text.indexOf(words);
        return index >= 0
                        && WordBoundaries.isBoundary(text, index)
                        && WordBoundaries.isBoundary(text, index + words.length())
                ? index
                : -1;
    }

    boolean isLineStart(int index) {
        return index == 0 || charAt(index - 1) == '\n';
    }

    boolean isBoundary(int index) {
        return WordBoundaries.isBoundary(this, index);
    }

    /** Returns the first word boundary from {@code index} toward {@code limit}, or {@code limit}. */
    int findBoundary(int index, int limit) {
        int boundary = index;
        while (boundary != limit && !isBoundary(boundary)) {
            boundary += Integer.signum(limit - index);
        }
        return boundary;
    }

    @Override
    public int length() {
        return content.getLength();
    }

    @Override
    public char charAt(int index) {
        return content.getCharAt(index);
    }

    @Override
    public String subSequence(int start, int end) {
        return content.getText(start, end);
    }

    @Override
    public String toString() {
        return content.getText();
    }
}
