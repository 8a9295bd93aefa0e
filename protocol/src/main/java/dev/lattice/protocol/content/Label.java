package dev.lattice.protocol.content;

import dev.lattice.protocol.content.ListDefinition.Level;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The number or bullet before a line. */
public final class Label {
    private static final Pattern PLACEHOLDER = Pattern.compile("%([1-9])");
    private static final Pattern PLACEHOLDER_OR_WORD = Pattern.compile("%([1-9])|\\p{L}+\\.?[ \u00A0]*");
    private static final Pattern ALPHANUMERIC = Pattern.compile("[\\p{L}\\p{N}]");

    private final ListDefinition list;
    /** Of each level up to the line's. */
    private final int[] counts;

    private final String text;

    Label(ListDefinition list, int[] counts) {
        this.list = list;
        this.counts = counts;
        text = formatLevel(counts.length - 1, false);
    }

    /** Returns the label as it stands before the line, such as {@code (a)}. */
    public String getText() {
        return text;
    }

    public ListDefinition getList() {
        return list;
    }

    public int getLevelIndex() {
        return counts.length - 1;
    }

    public Level getLevel() {
        return list.levels().get(getLevelIndex());
    }

    public int getCount() {
        return counts[getLevelIndex()];
    }

    /** Returns what stands between the label and the text. */
    public String getSeparator() {
        if (getLevel().hasFlag(Level.NO_SEPARATOR)) {
            return "";
        }
        return getLevel().hasFlag(Level.SPACE_SEPARATOR) ? " " : "\t";
    }

    /**
     * Returns the text of a cross-reference to this label's line.
     *
     * @param form the value of {@code refForm}: {@code label}, {@code relative} or empty
     * @param source the label of the line that has the reference
     */
    public String formatReference(String form, boolean isNumeric, @Nullable Label source) {
        int firstLevel = switch (form) {
            case "label" -> ListDefinition.LEVEL_COUNT;
            case "relative" -> countCommonLevels(source);
            default -> 0;
        };
        String result = "";
        int level = getLevelIndex();
        do {
            String part = trimCharacters(formatLevel(level, isNumeric), " \u00A0", true);
            result = (ALPHANUMERIC.matcher(result).lookingAt() ? part : trimCharacters(part, ".", false)) + result;
            Matcher placeholders = PLACEHOLDER.matcher(list.levels().get(level).pattern());
            while (placeholders.find()) {
                level = Math.min(level, Integer.parseInt(placeholders.group(1)) - 1);
            }
            level--;
        } while (level >= firstLevel);
        return result;
    }

    private int countCommonLevels(@Nullable Label other) {
        if (other == null || !other.list.counterId().equals(list.counterId())) {
            return 0;
        }
        int index = Arrays.mismatch(counts, other.counts);
        return index < 0 ? counts.length : index;
    }

    private String formatLevel(int index, boolean isNumeric) {
        Level level = list.levels().get(index);
        if (level.isBullet()) {
            return index == getLevelIndex() ? level.pattern() : "";
        }
        Matcher matcher = (isNumeric ? PLACEHOLDER_OR_WORD : PLACEHOLDER).matcher(level.pattern());
        String result = matcher.replaceAll(match -> {
            int sourceIndex = match.group(1) == null ? Integer.MAX_VALUE : Integer.parseInt(match.group(1)) - 1;
            if (sourceIndex > index) {
                return "";
            }
            Level source = list.levels().get(sourceIndex);
            boolean isLegal = level.hasFlag(Level.LEGAL)
                    && !source.format().equals("decimalZero")
                    && !source.format().equals("none");
            return NumberFormats.formatCount(
                    counts[sourceIndex], isLegal || source.hasFlag(Level.DECIMAL) ? "decimal" : source.format());
        });
        return level.hasFlag(Level.CAPITALS) ? result.toUpperCase(Locale.ROOT) : result;
    }

    private static String trimCharacters(String text, String characters, boolean trimsStart) {
        int start = 0;
        int end = text.length();
        while (end > 0 && characters.indexOf(text.charAt(end - 1)) >= 0) {
            end--;
        }
        while (trimsStart && start < end && characters.indexOf(text.charAt(start)) >= 0) {
            start++;
        }
        return text.substring(start, end);
    }
}
