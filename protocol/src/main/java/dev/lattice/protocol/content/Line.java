package dev.lattice.protocol.content;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.protocol.codec.ChunkedDelta;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One line of a document, without its newline.
 *
 * @param runs the pieces of its inserts
 * @param block the value of that attribute, or empty; likewise {@code align}
 * @param marker the clause number or the bullet, or empty
 */
public record Line(List<Component> runs, String block, int indent, String align, String marker) {
    private static final Pattern WORD = Pattern.compile("\\p{L}[\\p{L}\\p{M}]*");

    public static void visitLines(ChunkedDelta content, Consumer<Line> visitor) {
        var counter = new ClauseCounter();
        List<Component> runs = new ArrayList<>();
        content.forEach(component -> {
            String text = component.text();
            int start = 0;
            while (start < text.length()) {
                int newlineIndex = text.indexOf('\n', start);
                int end = newlineIndex < 0 ? text.length() : newlineIndex;
                if (end > start) {
                    runs.add(Component.insert(text.substring(start, end), component.attributes()));
                }
                if (newlineIndex >= 0) {
                    visitor.accept(createLine(List.copyOf(runs), component.attributes(), counter));
                    runs.clear();
                }
                start = end + 1;
            }
        });
    }

    /** Returns whether most words are of a right-to-left script, or the first on a tie, as in the editor. */
    public boolean isRightToLeft() {
        Matcher words = WORD.matcher(runs.stream().map(Component::text).collect(Collectors.joining()));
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

    private static Line createLine(List<Component> runs, Attributes attributes, ClauseCounter counter) {
        Map<String, @Nullable Object> format = attributes.toMap();
        String block = Objects.toString(format.get("block"), "");
        int indent = format.get("indent") instanceof Integer level ? level : 0;
        return new Line(
                runs, block, indent, Objects.toString(format.get("align"), ""), counter.createMarker(block, indent));
    }
}
