package dev.lattice.simulation;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Random edits that add secret text and attribute values, and an edit that removes them all. Equal {@code shape} seeds give edits with the
 * same positions, lengths and keys, and the same result. Secret text is in upper case.
 */
final class SecretDrafting {
    private record Format(String key, UnaryOperator<String> createValue) {}

    private static final List<Format> TEXT_FORMATS = List.of(
            new Format("link", word -> "https://example.com/" + word.repeat(8)),
            new Format("runStyle", word -> word),
            new Format("highlight", word -> "#%06x".formatted(word.hashCode() & 0xFFFFFF)),
            new Format("ins", word -> "i:" + word),
            new Format("del:d", word -> word),
            new Format("format:f", word -> word + "\tlink\t\thttps://example.com/" + word));
    private static final List<Format> OBJECT_FORMATS = List.of(
            new Format("image", word -> "data:image/png;base64," + word.repeat(10)),
            new Format("alt", word -> word),
            new Format("noteMark", word -> word),
            new Format("format:g", word -> "bob\talt\t\t" + word));
    private static final List<Format> LINE_FORMATS = List.of(new Format("list", word -> "a|decimal,1,," + word));

    private final Random shape;
    private final Random secrets;
    private final Set<Object> secretValues = new HashSet<>();

    SecretDrafting(long shapeSeed, long secretSeed) {
        shape = new Random(shapeSeed);
        secrets = new Random(secretSeed);
    }

    /** Changes nothing before {@code firstIndex}. */
    Delta createEdit(Document content, int firstIndex) {
        String text = content.getText();
        int index = shape.nextInt(firstIndex, text.length());
        return switch (shape.nextInt(10)) {
            case 0 -> Delta.insertAt(index, createWord(shape, 'a') + " ", pickFormat(TEXT_FORMATS));
            case 1, 2 -> Delta.insertAt(index, createWord(secrets, 'A'), pickFormat(TEXT_FORMATS));
            case 3 -> Delta.insertAt(index, "\uFFFC", pickFormat(OBJECT_FORMATS));
            case 4 -> Delta.insertAt(index, "\n", pickFormat(LINE_FORMATS));
            case 5 -> Delta.deleteAt(index, Math.min(3, text.length() - 1 - index));
            case 6 -> formatCharacters(text, text.length() - 1, List.of(new Format("template", word -> word)));
            case 7 -> formatCharacters(text, text.indexOf('\n', index), LINE_FORMATS);
            case 8 -> formatCharacters(text, text.indexOf('\uFFFC', index), OBJECT_FORMATS);
            default -> formatCharacters(text, text.charAt(index) == '\n' ? -1 : index, TEXT_FORMATS);
        };
    }

    /** Deletes the secret text from {@code firstIndex} on, and removes each secret value. */
    Delta removeSecrets(Document content, int firstIndex) {
        DeltaBuilder edit = Delta.builder().retain(firstIndex);
        for (Component run : content.getSlice(firstIndex, content.getLength()).getComponents()) {
            Attributes[] removal = {Attributes.NONE};
            run.attributes().forEach((key, value) -> {
                if (key.equals("template") || secretValues.contains(Objects.requireNonNull(value))) {
                    removal[0] = removal[0].with(key, null);
                }
            });
            run.text().chars().forEach(unit -> {
                if (Character.isUpperCase(unit)) {
                    edit.delete(1);
                } else {
                    edit.retain(1, removal[0]);
                }
            });
        }
        return edit.build();
    }

    /** Formats up to five characters of the kind at {@code index}, or inserts a space if that is negative. */
    private Delta formatCharacters(String text, int index, List<Format> formats) {
        if (index < 0) {
            return Delta.insertAt(text.length() - 1, " ");
        }
        int length = formats.equals(TEXT_FORMATS) ? Math.min(5, text.indexOf('\n', index) - index) : 1;
        return Delta.builder().retain(index).retain(length, pickFormat(formats)).build();
    }

    private Attributes pickFormat(List<Format> formats) {
        Format format = formats.get(shape.nextInt(formats.size()));
        boolean isSecret = shape.nextInt(3) > 0 || format.key().equals("template");
        String value = format.createValue().apply(isSecret ? createWord(secrets, 'A') : createWord(shape, 'a'));
        if (isSecret) {
            secretValues.add(value);
        }
        return Attributes.of(format.key(), value);
    }

    private static String createWord(Random random, char firstLetter) {
        var word = new StringBuilder();
        random.ints(8, firstLetter, firstLetter + 26).forEach(word::appendCodePoint);
        return word.toString();
    }
}
