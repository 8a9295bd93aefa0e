package dev.lattice.conflict;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A character of a simulated document. The oracles read its tag, and the detector never does. */
record Tagged(char value, boolean isStruck, Tag tag) {
    static final Attributes STRUCK = Attributes.of("strike", true);
    static final Attributes UNSTRUCK = Attributes.of("strike", null);

    /** One occurrence of a character. A paste or an undo gives it another, in the same {@code family}. */
    static final class Tag {
        final int family;
        final @Nullable Tag source;
        final String client;

        /** The entry that inserts it. */
        long seq = Long.MAX_VALUE;

        boolean isTyped;
        boolean isOnline;

        Tag(int family, @Nullable Tag source, String client) {
            this.family = family;
            this.source = source;
            this.client = client;
        }
    }

    boolean isSpace() {
        return value == ' ' || value == '\n';
    }

    static String joinValues(List<Tagged> characters) {
        var text = new StringBuilder();
        characters.forEach(character -> text.append(character.value));
        return text.toString();
    }

    /** Returns {@code characters} after {@code delta}, whose inserts are {@code inserted} in order. */
    static List<Tagged> applyDelta(List<Tagged> characters, Delta delta, List<Tagged> inserted) {
        List<Tagged> result = new ArrayList<>(characters.size() + inserted.size());
        int index = 0;
        int offset = 0;
        for (Component component : delta.getComponents()) {
            int length = component.length();
            if (component.isInsert()) {
                result.addAll(inserted.subList(offset, offset + length));
                offset += length;
                continue;
            }
            if (component.isRetain() && component.attributes().isEmpty()) {
                result.addAll(characters.subList(index, index + length));
            } else if (component.isRetain()) {
                for (Tagged character : characters.subList(index, index + length)) {
                    result.add(
                            new Tagged(character.value, component.attributes().equals(STRUCK), character.tag));
                }
            }
            index += length;
        }
        result.addAll(characters.subList(index, characters.size()));
        return result;
    }
}
