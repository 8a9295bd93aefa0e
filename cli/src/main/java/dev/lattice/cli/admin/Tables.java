package dev.lattice.cli.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints aligned columns. */
final class Tables {
    private Tables() {}

    /** Prints an empty line and a row for each of {@code items}, or nothing if there are none. */
    static <T> void printTable(List<String> headings, List<T> items, Function<T, List<?>> getCells) {
        if (items.isEmpty()) {
            return;
        }
        var rows = new ArrayList<List<?>>(List.of(headings));
        items.forEach(item -> rows.add(getCells.apply(item)));
        String rowFormat = IntStream.range(0, headings.size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).toString().length())
                        .max()
                        .orElseThrow())
                .mapToObj(width -> "%-" + width + "s")
                .collect(Collectors.joining("  "));
        System.out.println();
        rows.forEach(
                row -> System.out.println(rowFormat.formatted(row.toArray()).stripTrailing()));
    }
}
