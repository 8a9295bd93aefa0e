package dev.lattice.ot;

import java.util.ArrayList;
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
 * @param insertedText with {@link #GAP} between separate parts, as has {@code deletedText}
 * @param formats the new value of each attribute that it changes
 */
public record Suggestion(
        String id,
        String author,
        int start,
        int end,
        String insertedText,
        String deletedText,
        SortedMap<String, @Nullable Object> formats) {
    private static final String GAP = " … ";

    /** Returns the suggestions of {@code content} in the order of their starts. */
    public static List<Suggestion> listSuggestions(Iterable<Component> content) {
        Map<String, Builder> builders = new LinkedHashMap<>();
        int index = 0;
        for (Component run : content) {
            int start = index;
            for (SuggestionMark mark : SuggestionMark.listMarks(run.attributes())) {
                builders.computeIfAbsent(mark.getSuggestionId(), id -> new Builder(mark.author(), start))
                        .addRun(mark, run, start);
            }
            index += run.length();
        }
        List<Suggestion> suggestions = new ArrayList<>();
        builders.forEach((id, builder) -> suggestions.add(new Suggestion(
                id,
                builder.author,
                builder.start,
                builder.end,
                builder.inserted.text.toString(),
                builder.deleted.text.toString(),
                builder.formats)));
        return suggestions;
    }

    private static final class Builder {
        final String author;
        final int start;
        final Parts inserted = new Parts();
        final Parts deleted = new Parts();
        final SortedMap<String, @Nullable Object> formats = new TreeMap<>();
        int end;

        Builder(String author, int start) {
            this.author = author;
            this.start = start;
        }

        void addRun(SuggestionMark mark, Component run, int index) {
            end = index + run.length();
            switch (mark.kind()) {
                case INSERTION -> inserted.addRun(run, index);
                case DELETION -> deleted.addRun(run, index);
                case FORMAT -> mark.changes().forEach((key, change) -> formats.put(key, change.newValue()));
            }
        }
    }

    private static final class Parts {
        final StringBuilder text = new StringBuilder();
        int end;

        void addRun(Component run, int index) {
            text.append(text.isEmpty() || index == end ? "" : GAP).append(run.text());
            end = index + run.length();
        }
    }
}
