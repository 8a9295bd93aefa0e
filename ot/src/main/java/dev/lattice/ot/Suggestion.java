package dev.lattice.ot;

import dev.lattice.ot.SuggestionMark.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An open suggestion: all marks with one ID and author.
 *
 * @param start the index of its first character
 * @param end the index after its last character. Other text may be between the two
 * @param insertedParts the texts of its runs, with {@link #GAP} between separate ones, as has {@code deletedParts}. Up to 64 suggestions
 *     share the text of a run
 * @param formats the new value of each attribute that it changes
 */
public record Suggestion(
        String id,
        String author,
        int start,
        int end,
        List<String> insertedParts,
        List<String> deletedParts,
        SortedMap<String, @Nullable Object> formats) {
    private static final String GAP = " … ";

    /** Returns the suggestions of {@code content} in the order of their starts. It copies no text. */
    public static List<Suggestion> listSuggestions(Iterable<Component> content) {
        Map<String, Builder> builders = new LinkedHashMap<>();
        Attributes previous = Attributes.NONE;
        int index = 0;
        for (Component run : content) {
            int start = index;
            boolean isNewRun = !run.attributes().equals(previous);
            for (SuggestionMark mark : SuggestionMark.listMarks(run.attributes())) {
                builders.computeIfAbsent(mark.getSuggestionId(), id -> new Builder(mark.author(), start))
                        .addRun(mark, run, start, isNewRun);
            }
            previous = run.attributes();
            index += run.length();
        }
        List<Suggestion> suggestions = new ArrayList<>(builders.size());
        builders.forEach((id, builder) -> suggestions.add(new Suggestion(
                id,
                builder.author,
                builder.start,
                builder.end,
                builder.insertedParts,
                builder.deletedParts,
                builder.formats)));
        return suggestions;
    }

    public String insertedText() {
        return String.join("", insertedParts);
    }

    public String deletedText() {
        return String.join("", deletedParts);
    }

    /** A document can have 800,000 suggestions, so each collection is allocated with its first element. */
    private static final class Builder {
        final String author;
        final int start;
        List<String> insertedParts = List.of();
        List<String> deletedParts = List.of();
        SortedMap<String, @Nullable Object> formats = Collections.emptySortedMap();
        int insertedEnd;
        int deletedEnd;
        int end;

        Builder(String author, int start) {
            this.author = author;
            this.start = start;
        }

        void addRun(SuggestionMark mark, Component run, int index, boolean isNewRun) {
            end = index + run.length();
            if (mark.kind() == Kind.INSERTION) {
                insertedParts = addPart(insertedParts, run.text(), index > insertedEnd);
                insertedEnd = end;
            } else if (mark.kind() == Kind.DELETION) {
                deletedParts = addPart(deletedParts, run.text(), index > deletedEnd);
                deletedEnd = end;
            } else if (isNewRun) {
                formats = formats.isEmpty() ? new TreeMap<>() : formats;
                mark.changes().forEach((key, change) -> formats.put(key, change.newValue()));
            }
        }

        private static List<String> addPart(List<String> parts, String text, boolean isSeparate) {
            if (parts.isEmpty()) {
                return List.of(text);
            }
            List<String> result = parts.size() == 1 ? new ArrayList<>(parts) : parts;
            if (isSeparate) {
                result.add(GAP);
            }
            result.add(text);
            return result;
        }
    }
}
