package dev.lattice.history;

import dev.lattice.ot.Attributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The inline formats that users gave to a range of the earlier version. Text that is typed over that range takes its
 * formats, and those stay with the users who set them.
 */
final class ReplacedFormats {
    static final ReplacedFormats NONE = new ReplacedFormats(List.of(), new ChunkedText(""));

    private final Map<String, FormatChange> changesByKey = new HashMap<>();

    /** {@code spans} are a part of {@link Attribution#listDeleters}, and {@code text} is the earlier version's. */
    ReplacedFormats(List<Span> spans, ChunkedText text) {
        for (Span span : spans) {
            // A newline has line formats.
            if (span.formats() != null && text.charAt(span.offset()) != '\n') {
                Map<String, @Nullable Object> lastValues = new HashMap<>();
                for (FormatChange change = span.formats(); change != null; change = change.previous()) {
                    lastValues.put(
                            change.key(),
                            Objects.requireNonNull(FormatChange.find(span.formats(), change.key()))
                                    .newValue());
                }
                FormatChange.listNetChanges(span.formats(), lastValues)
                        .forEach(change -> changesByKey.put(change.key(), change));
            }
        }
    }

    /** Returns, by key, who set each of these formats that text with {@code attributes} has. */
    Map<String, Integer> findAuthors(Attributes attributes) {
        Map<String, Integer> authorsByKey = new TreeMap<>();
        changesByKey.forEach((key, change) -> {
            if (Objects.equals(change.newValue(), attributes.toMap().get(key))) {
                authorsByKey.put(key, change.author());
            }
        });
        return authorsByKey;
    }
}
