package dev.lattice.gateway.export;

import dev.lattice.ot.Component;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;

/** Writes the formats that change what text means as plain text: strikethrough, superscript and subscript. */
final class TextNotation {
    private static final String SCRIPT_BASES = "0123456789+-−=()";
    private static final String SUPERSCRIPTS = "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁼⁽⁾";
    private static final String SUBSCRIPTS = "₀₁₂₃₄₅₆₇₈₉₊₋₋₌₍₎";
    private static final Set<String> ORDINAL_SUFFIXES = Set.of("st", "nd", "rd", "th");

    private TextNotation() {}

    static void appendRuns(ExportWriter output, List<Component> runs) {
        visitGroups(lowerOrdinalSuffixes(runs), "strike", (strike, strikeGroup) -> {
            output.append(strike.isEmpty() ? "" : "[struck: ");
            visitGroups(strikeGroup, "script", (script, scriptGroup) -> appendScript(output, script, scriptGroup));
            output.append(strike.isEmpty() ? "" : "]");
        });
    }

    /** Word raises the suffix of "1st" automatically, which does not change its meaning. */
    private static List<Component> lowerOrdinalSuffixes(List<Component> runs) {
        List<Component> result = new ArrayList<>(runs);
        for (int index = 1; index < runs.size(); index++) {
            Component run = runs.get(index);
            String previousText = runs.get(index - 1).text();
            if (ORDINAL_SUFFIXES.contains(run.text().stripTrailing())
                    && Character.isDigit(previousText.charAt(previousText.length() - 1))
                    && getValue(run, "script").equals("super")) {
                result.set(index, Component.insert(run.text(), run.attributes().with("script", null)));
            }
        }
        return result;
    }

    private static void appendScript(ExportWriter output, String script, List<Component> runs) {
        boolean isSuperscript = script.equals("super");
        if (script.isEmpty() || runs.stream().allMatch(run -> run.text().isBlank())) {
            runs.forEach(run -> output.append(run.text()));
        } else if (runs.stream().flatMapToInt(run -> run.text().chars()).allMatch(TextNotation::hasScriptForm)) {
            String forms = isSuperscript ? SUPERSCRIPTS : SUBSCRIPTS;
            runs.stream()
                    .flatMapToInt(run -> run.text().chars())
                    .forEach(unit -> output.append(forms.charAt(SCRIPT_BASES.indexOf(unit))));
        } else {
            output.append(isSuperscript ? "^(" : "_(");
            runs.forEach(run -> output.append(run.text()));
            output.append(')');
        }
    }

    private static boolean hasScriptForm(int unit) {
        return SCRIPT_BASES.indexOf(unit) >= 0;
    }

    /** Visits each maximal sequence of {@code runs} that has one value for {@code key}. No value is the empty string. */
    private static void visitGroups(List<Component> runs, String key, BiConsumer<String, List<Component>> visitor) {
        int startIndex = 0;
        while (startIndex < runs.size()) {
            String value = getValue(runs.get(startIndex), key);
            int endIndex = startIndex + 1;
            while (endIndex < runs.size() && getValue(runs.get(endIndex), key).equals(value)) {
                endIndex++;
            }
            visitor.accept(value, runs.subList(startIndex, endIndex));
            startIndex = endIndex;
        }
    }

    private static String getValue(Component run, String key) {
        return Objects.toString(run.attributes().getValue(key), "");
    }
}
