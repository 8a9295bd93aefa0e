package dev.lattice.docx.model;

import java.util.Map;
import java.util.Optional;

/** Word's named highlight colors (ECMA-376, 17.18.40). Any other color is shading. */
public final class HighlightColors {
    private static final Map<String, String> COLORS = Map.ofEntries(
            Map.entry("black", "#000000"),
            Map.entry("blue", "#0000ff"),
            Map.entry("cyan", "#00ffff"),
            Map.entry("darkBlue", "#000080"),
            Map.entry("darkCyan", "#008080"),
            Map.entry("darkGray", "#808080"),
            Map.entry("darkGreen", "#008000"),
            Map.entry("darkMagenta", "#800080"),
            Map.entry("darkRed", "#800000"),
            Map.entry("darkYellow", "#808000"),
            Map.entry("green", "#00ff00"),
            Map.entry("lightGray", "#c0c0c0"),
            Map.entry("magenta", "#ff00ff"),
            Map.entry("red", "#ff0000"),
            Map.entry("white", "#ffffff"),
            Map.entry("yellow", "#ffff00"));

    private HighlightColors() {}

    public static Optional<String> findColor(String name) {
        return Optional.ofNullable(COLORS.get(name));
    }

    public static Optional<String> findName(String color) {
        return COLORS.keySet().stream()
                .filter(name -> color.equals(COLORS.get(name)))
                .findAny();
    }
}
