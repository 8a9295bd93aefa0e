package dev.lattice.loadgen.typing;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A typist's view of the clauses that everybody edits. It is much cheaper to maintain than a copy of the document. */
public final class SharedClauses {
    /** They are on a browser's first screen, and a new clause renumbers all the others. */
    public static final int START_INDEX = 100;

    /** A word is searched for within this many code units. */
    private static final int WINDOW_LENGTH = 64;

    private static final Pattern WORD = Pattern.compile("[ \\n]([^ \\n]+[ \\n]+)");

    /** @param text includes the trailing whitespace */
    record Word(int startIndex, String text) {}

    /** The document up to the end of the clauses. */
    private final StringBuilder text = new StringBuilder();

    private final int initialLength;

    /** Nobody edits what follows the clauses, so its length locates their end in a later snapshot. */
    private final int suffixLength;

    public SharedClauses(int documentLength, int initialLength) {
        this.initialLength = initialLength;
        suffixLength = Math.max(1, documentLength - START_INDEX - initialLength);
    }

    void loadText(String documentText) {
        text.setLength(0);
        text.append(documentText, 0, documentText.length() - suffixLength);
    }

    void applyEdit(Delta edit) {
        int index = 0;
        for (int componentIndex = 0;
                componentIndex < edit.getComponentCount() && index <= text.length();
                componentIndex++) {
            Component component = edit.getComponent(componentIndex);
            if (component.isDelete()) {
                text.delete(index, index + component.length());
            } else {
                if (component.isInsert()) {
                    text.insert(index, component.text());
                }
                index += component.length();
            }
        }
    }

    boolean hasGrown() {
        return text.length() > START_INDEX + initialLength;
    }

    /** Returns the first whole word after {@code position}, which is from 0 to 1. */
    Optional<Word> findWord(double position) {
        int index = Math.min(text.length(), START_INDEX)
                + (int) (position * Math.max(0, text.length() - START_INDEX - WINDOW_LENGTH));
        Matcher matcher = WORD.matcher(text).region(index, Math.min(index + WINDOW_LENGTH, text.length()));
        return matcher.find() ? Optional.of(new Word(matcher.start(1), matcher.group(1))) : Optional.empty();
    }

    String readText(int startIndex, int endIndex) {
        return text.substring(startIndex, endIndex);
    }
}
