package dev.lattice.protocol.content;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import java.text.Bidi;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One line of a document.
 *
 * @param runs the pieces of its inserts, without the newline
 * @param attributes those of its newline
 */
public record Line(
        int index,
        List<Component> runs,
        Attributes attributes,
        @Nullable Label label) implements Block {
    private static final Pattern WORD = Pattern.compile("\\p{L}[\\p{L}\\p{M}]*");

    /** Visits the lines of {@code content}, with no labels. */
    static void splitLines(Iterable<Component> content, Consumer<Line> visitor) {
        List<Component> runs = new ArrayList<>();
        int lineIndex = 0;
        for (Component component : content) {
            String text = component.text();
            int start = 0;
            while (start < text.length()) {
                int newlineIndex = text.indexOf('\n', start);
                int end = newlineIndex < 0 ? text.length() : newlineIndex;
                if (end > start) {
                    runs.add(Component.insert(text.substring(start, end), component.attributes()));
                }
                if (newlineIndex >= 0) {
                    visitor.accept(new Line(lineIndex++, List.copyOf(runs), component.attributes(), null));
                    runs.clear();
                }
                start = end + 1;
            }
        }
    }

    /** Returns the value of the attribute {@code block}, or the empty string. */
    public String getBlock() {
        return attributes.getString("block");
    }

    public int getIndent() {
        return attributes.getInteger("indent", 0);
    }

    /** Returns the clause number or the bullet, or the empty string. */
    public String getMarker() {
        return label == null ? "" : label.getText();
    }

    @Override
    public String getNoteId() {
        return attributes.getString("note");
    }

    @Override
    public void visitLines(Consumer<Line> visitor) {
        visitor.accept(this);
    }

    /** Returns whether most words are of a right-to-left script, or the first on a tie, as in the editor. */
    public boolean isRightToLeft() {
        String text = runs.stream().map(Component::text).collect(Collectors.joining());
        if (!Bidi.requiresBidi(text.toCharArray(), 0, text.length())) {
            return false;
        }
        Matcher words = WORD.matcher(text);
        int balance = 0;
        int firstDirection = 0;
        while (words.find()) {
            int direction = words.group().codePoints().anyMatch(Line::isRightToLeftLetter) ? 1 : -1;
            balance += direction;
            firstDirection = firstDirection == 0 ? direction : firstDirection;
        }
        return (balance == 0 ? firstDirection : balance) > 0;
    }

    private static boolean isRightToLeftLetter(int codePoint) {
        byte direction = Character.getDirectionality(codePoint);
        return direction == Character.DIRECTIONALITY_RIGHT_TO_LEFT
                || direction == Character.DIRECTIONALITY_RIGHT_TO_LEFT_ARABIC;
    }
}
