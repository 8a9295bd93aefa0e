package dev.lattice.loadgen.typing;

import dev.lattice.ot.Document;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The part of a typist's copy that everybody edits. Nobody edits what follows it, whose length therefore locates its end. */
public final class SharedClauses {
    /** They are on a browser's first screen, and a new clause renumbers all the others. */
    public static final int START_INDEX = 100;

    /** A word is searched for within this many code units. */
    private static final int WINDOW_LENGTH = 64;

    private static final Pattern WORD = Pattern.compile("[ \\n]([^ \\n]+[ \\n]+)");

    /** @param text includes the trailing whitespace */
    record Word(int startIndex, String text) {}

    private final Supplier<Document> copy;
    private final int initialLength;
    private final int suffixLength;

    public SharedClauses(Supplier<Document> copy, int initialLength) {
        this.copy = copy;
        this.initialLength = initialLength;
        suffixLength = Math.max(1, copy.get().getLength() - START_INDEX - initialLength);
    }

    boolean hasGrown() {
        return getLength() > initialLength;
    }

    /** Returns the first whole word after {@code position}, which is from 0 to 1. */
    Optional<Word> findWord(double position) {
        int length = getLength();
        int index = START_INDEX + (int) (position * Math.max(0, length - WINDOW_LENGTH));
        Matcher matcher = WORD.matcher(readText(index, index + Math.min(WINDOW_LENGTH, length)));
        return matcher.find() ? Optional.of(new Word(index + matcher.start(1), matcher.group(1))) : Optional.empty();
    }

    String readText(int startIndex, int endIndex) {
        return copy.get().getText(startIndex, endIndex);
    }

    private int getLength() {
        return Math.max(0, copy.get().getLength() - suffixLength - START_INDEX);
    }
}
