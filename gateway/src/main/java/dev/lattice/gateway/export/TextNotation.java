package dev.lattice.gateway.export;

import dev.lattice.ot.Component;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.protocol.content.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Writes the formats that change what text means as plain text: suggestions, strikethrough, superscript and subscript. */
final class TextNotation {
    private static final String SCRIPT_BASES = "0123456789+-−=()";
    private static final String SUPERSCRIPTS = "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁼⁽⁾";
    private static final String SUBSCRIPTS = "₀₁₂₃₄₅₆₇₈₉₊₋₋₌₍₎";
    private static final Set<String> ORDINAL_SUFFIXES = Set.of("st", "nd", "rd", "th");
    private static final List<SuggestionMark.Kind> SUGGESTION_KINDS =
            List.of(SuggestionMark.Kind.DELETION, SuggestionMark.Kind.INSERTION, SuggestionMark.Kind.FORMAT);
    private static final List<String> SUGGESTION_WORDS = List.of("deleted", "inserted", "reformatted");

    private TextNotation() {}

    static void appendRuns(ExportWriter output, List<Component> runs) {
        visitGroups(lowerOrdinalSuffixes(runs), TextNotation::describeSuggestion, (suggestion, group) -> {
            output.append(suggestion.isEmpty() ? "" : "[" + suggestion.split(" ", 2)[0] + ": ");
            appendFormats(output, group);
            output.append(suggestion.isEmpty() ? "" : "]");
        });
    }

    /** Returns the word for the suggestion of {@code run} and its ID, or the empty string. A bookmark is not displayed. */
    static String describeSuggestion(Component run) {
        List<SuggestionMark> marks = SuggestionMark.listMarks(run.attributes());
        for (SuggestionMark.Kind kind : SUGGESTION_KINDS) {
            for (SuggestionMark mark : marks) {
                if (mark.kind() == kind && !Layout.changesOnlyBookmarks(mark)) {
                    return SUGGESTION_WORDS.get(SUGGESTION_KINDS.indexOf(kind)) + " " + mark.getSuggestionId();
                }
            }
        }
        return "";
    }

    private static void appendFormats(ExportWriter output, List<Component> runs) {
        visitGroups(runs, run -> getValue(run, "strike"), (strike, strikeGroup) -> {
            output.append(strike.isEmpty() ? "" : "[struck: ");
            visitGroups(
                    strikeGroup,
                    run -> getValue(run, "script"),
                    (script, scriptGroup) -> appendScript(output, script, scriptGroup));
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

    /** Visits each maximal sequence of {@code runs} that has one result of {@code getKey}. No value is the empty string. */
    private static void visitGroups(
            List<Component> runs, Function<Component, String> getKey, BiConsumer<String, List<Component>> visitor) {
        int startIndex = 0;
        while (startIndex < runs.size()) {
            String value = getKey.apply(runs.get(startIndex));
            int endIndex = startIndex + 1;
            while (endIndex < runs.size() && getKey.apply(runs.get(endIndex)).equals(value)) {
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
