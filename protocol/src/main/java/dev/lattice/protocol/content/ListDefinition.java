package dev.lattice.protocol.content;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The value of the attribute {@code list}. See docs/integrators/content.md.
 *
 * @param counterId lists with equal ones are counted together
 * @param instanceId tells equal definitions apart, each of which restarts once. It may be empty
 * @param levels always {@link #LEVEL_COUNT}
 */
public record ListDefinition(String counterId, String instanceId, List<Level> levels) {
    public static final int LEVEL_COUNT = 9;

    /** For an ordered line without {@code list}. No valid value has its empty counter ID. */
    public static final ListDefinition DEFAULT = parseValue(
            "|decimal,1,,%1|decimal,1,,%1.%2|lowerAlphabetic,1,,(%3)|lowerRoman,1,,(%4)|upperAlphabetic,1,,(%5)"
                    + "|upperRoman,1,,(%6)|decimal,1,,(%7)|lowerAlphabetic,1,,(%8)|lowerRoman,1,,(%9)");

    public static final ListDefinition DEFAULT_BULLETS = parseValue("*" + "|bullet,1,,•".repeat(LEVEL_COUNT));

    public record Level(String format, int start, String flags, String pattern) {
        public static final char BOLD = 'B';
        public static final char CAPITALS = 'C';
        /** The count is displayed as a decimal number, because its words are not English. */
        public static final char DECIMAL = 'D';
        /** All counts in this level's label are decimal. */
        public static final char LEGAL = 'L';

        public static final char NO_SEPARATOR = 'N';
        /** The first line of this level that has this value restarts the count. */
        public static final char OVERRIDE = 'O';
        /** A digit follows. Only an item of a level below it restarts this level. */
        public static final char RESTART = 'R';

        public static final char SPACE_SEPARATOR = 'S';

        public boolean hasFlag(char flag) {
            return flags.indexOf(flag) >= 0;
        }

        public Level withoutFlag(char flag) {
            return new Level(format, start, flags.replace(String.valueOf(flag), ""), pattern);
        }

        public int getRestartLevel(int defaultLevel) {
            for (int index = 1; index < flags.length(); index++) {
                if (flags.charAt(index - 1) == RESTART && Character.isDigit(flags.charAt(index))) {
                    return flags.charAt(index) - '0';
                }
            }
            return defaultLevel;
        }

        public boolean isBullet() {
            return format.equals("bullet");
        }
    }

    /** {@code value} must be valid. Levels that it omits are decimal. */
    public static ListDefinition parseValue(String value) {
        String[] fields = value.split("\\|", -1);
        List<Level> levels = new ArrayList<>();
        for (int number = 1; number <= LEVEL_COUNT; number++) {
            String[] parts = (number < fields.length ? fields[number] : "decimal,1,,%" + number + ".").split(",", 4);
            levels.add(new Level(parts[0], Integer.parseInt(parts[1]), parts[2], parts[3]));
        }
        String[] ids = fields[0].split("\\.", -1);
        return new ListDefinition(ids[0], ids.length > 1 ? ids[1] : "", List.copyOf(levels));
    }

    /** Returns the value of the attribute. The schema may refuse it. */
    public String formatValue() {
        return levels.stream()
                .map(level -> "|" + level.format + "," + level.start + "," + level.flags + "," + level.pattern)
                .collect(Collectors.joining("", counterId + (instanceId.isEmpty() ? "" : "." + instanceId), ""));
    }
}
