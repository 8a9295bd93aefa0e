package dev.lattice.docx.read;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses lengths. */
final class Measures {
    private static final Pattern MEASURE =
            Pattern.compile("(-?[0-9]{0,9}\\.[0-9]{1,20}|-?[0-9]{1,9})(|pt|in|cm|mm|pc|pi|px)");
    private static final Map<String, Double> TWIPS_PER_UNIT =
            Map.of("pt", 20.0, "in", 1_440.0, "cm", 567.0, "mm", 56.7, "pc", 240.0, "pi", 240.0, "px", 15.0);

    private Measures() {}

    /** Returns 0 for anything but a length. One without a unit is in twips. */
    static int parseTwips(String measure) {
        Matcher matcher = MEASURE.matcher(measure);
        return matcher.matches()
                ? (int) (Double.parseDouble(matcher.group(1)) * TWIPS_PER_UNIT.getOrDefault(matcher.group(2), 1.0))
                : 0;
    }
}
