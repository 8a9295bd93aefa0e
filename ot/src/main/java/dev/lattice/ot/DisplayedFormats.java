package dev.lattice.ot;

import dev.lattice.ot.SuggestionMark.FormatChange;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A content in which every suggested format is in effect, so that an export shows what an acceptance gives. A mark can lack its format
 * after a concurrent or a later change of that format, or because its client sent it so. An acceptance then still sets it, and a
 * rejection leaves the current value.
 *
 * <p>Bookmarks stay as they are: the marks of one character can name thousands.
 */
public record DisplayedFormats(Iterable<Component> content) implements Iterable<Component> {
    @Override
    public Iterator<Component> iterator() {
        return new PieceIterator(content.iterator());
    }

    private static final class PieceIterator implements Iterator<Component> {
        private final Iterator<Component> runs;

        /** The attributes to display, by the {@link CharacterKinds} of a piece. Empty if they are the stored ones. */
        private final AttributesCache<List<Attributes>> displayedByKinds =
                new AttributesCache<>(Meter.UNLIMITED, DisplayedFormats::listDisplayedAttributes);

        private Component run = Component.delete(1);
        private int offset = 1;

        PieceIterator(Iterator<Component> runs) {
            this.runs = runs;
        }

        @Override
        public boolean hasNext() {
            return offset < run.length() || runs.hasNext();
        }

        @Override
        public Component next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            if (offset == run.length()) {
                run = runs.next();
                offset = 0;
            }
            List<Attributes> displayed =
                    run.attributes().hasSuggestion() ? displayedByKinds.getResult(run.attributes()) : List.of();
            if (displayed.isEmpty()) {
                offset = run.length();
                return run;
            }
            int start = offset;
            offset = CharacterKinds.findPieceEnd(run.text(), start);
            return Component.insert(
                    run.text().substring(start, offset),
                    displayed.get(CharacterKinds.getKinds(run.text(), start, offset)));
        }
    }

    private static List<Attributes> listDisplayedAttributes(Attributes stored) {
        Set<String> missingKeys = new HashSet<>();
        Set<String> shownKeys = new HashSet<>();
        for (SuggestionMark mark : SuggestionMark.listMarks(stored)) {
            mark.changes().forEach((key, change) -> {
                if (key.indexOf(':') < 0) {
                    (Objects.equals(stored.getValue(key), change.newValue()) ? shownKeys : missingKeys).add(key);
                }
            });
        }
        // An undo can reopen a format that a later one is based on.
        missingKeys.removeAll(shownKeys);
        return missingKeys.isEmpty()
                ? List.of()
                : IntStream.rangeClosed(0, CharacterKinds.ALL)
                        .mapToObj(kinds -> applyFormats(stored, missingKeys, kinds))
                        .toList();
    }

    private static Attributes applyFormats(Attributes stored, Set<String> keys, int kinds) {
        Attributes.Builder result = stored.toBuilder();
        for (SuggestionMark mark : SuggestionMark.listMarks(stored)) {
            var changes = new TreeMap<>(mark.changes());
            mark.restrictToKinds(kinds).changes().forEach((key, change) -> {
                if (keys.contains(key)) {
                    result.putValue(key, change.newValue());
                    changes.put(key, new FormatChange(stored.getValue(key), change.newValue()));
                }
            });
            String value = new SuggestionMark(mark.kind(), mark.id(), mark.author(), changes).formatValue();
            // A mark has no room for an image as its old value.
            if (Schema.isValidAttribute(mark.getKey(), value)) {
                result.put(mark.getKey(), value);
            }
        }
        return result.build();
    }
}
