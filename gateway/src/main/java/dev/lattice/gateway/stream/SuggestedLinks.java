package dev.lattice.gateway.stream;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.ot.SuggestionMark.FormatChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Follows the suggested changes of links, whose marks repeat the old and the new link, for an {@link EntryMask}. */
final class SuggestedLinks {
    private static final String LINK_KEY = "link";

    /** Each costs a pass over every later edit. The links of further ones are not masked. */
    private static final int MAX_SUGGESTION_COUNT = 256;

    /** By the key of a mark. The link of a run is that attribute's value. */
    private final Map<String, TextOrigins> valuesByKey = new HashMap<>();

    long getCreatedRunCount() {
        return valuesByKey.values().stream()
                .mapToLong(TextOrigins::getCreatedRunCount)
                .sum();
    }

    void recordEdit(Delta delta) {
        for (Component component : delta.getComponents()) {
            for (SuggestionMark mark : SuggestionMark.listMarks(component.attributes())) {
                if (mark.changes().containsKey(LINK_KEY) && valuesByKey.size() < MAX_SUGGESTION_COUNT) {
                    valuesByKey.computeIfAbsent(mark.getKey(), key -> new TextOrigins());
                }
            }
        }
        valuesByKey.forEach((key, values) -> recordValues(delta, key, values));
    }

    /** Visits the links in the marks that remain after all edits. */
    void visitRemainingLinks(Consumer<String> visitor) {
        valuesByKey
                .values()
                .forEach(values -> values.forEachRun(run -> {
                    if (run.link != null) {
                        List.of(run.link.split("\t", -1)).forEach(visitor);
                    }
                }));
    }

    Attributes maskMarks(Attributes attributes, UnaryOperator<String> maskLink) {
        Attributes result = attributes;
        UnaryOperator<@Nullable Object> maskValue =
                value -> value instanceof String link ? maskLink.apply(link) : value;
        for (SuggestionMark mark : SuggestionMark.listMarks(attributes)) {
            FormatChange change = mark.changes().get(LINK_KEY);
            if (change != null && valuesByKey.containsKey(mark.getKey())) {
                var masked = new FormatChange(maskValue.apply(change.oldValue()), maskValue.apply(change.newValue()));
                mark.changes().put(LINK_KEY, masked);
                result = Objects.equals(masked, change) ? result : mark.addTo(result);
            }
        }
        return result;
    }

    private static void recordValues(Delta delta, String key, TextOrigins values) {
        int index = 0;
        for (Component component : delta.getComponents()) {
            String value = (String) component.attributes().getValue(key);
            if (component.isDelete()) {
                values.deleteRange(index, component.length());
                continue;
            }
            if (component.isInsert()) {
                // With the index as its origin, typing mostly extends a run.
                values.insertRun(index, index, component.length(), value);
            } else if (component.attributes().hasSuggestion()
                    && component.attributes().toMap().containsKey(key)) {
                values.setLink(index, component.length(), value);
            }
            index += component.length();
        }
    }
}
