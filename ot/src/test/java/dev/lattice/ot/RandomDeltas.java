package dev.lattice.ot;

import java.util.List;
import java.util.SplittableRandom;

/** Seeded random documents and valid edits. */
final class RandomDeltas {
    private static final List<String> CHARACTERS = List.of("a", "b", "c", " ", "é", "你", "😀", "\n", "\uFFFC");
    private static final List<Attributes> INLINE_FORMATS = List.of(
            Attributes.of("bold", true),
            Attributes.of("script", "sub"),
            Attributes.of("script", "super").with("bold", true),
            Attributes.of("link", "https://example.com/a"),
            Attributes.of("link", "https://example.com/b"),
            Attributes.of("bookmark:a", true).with("highlight", "#ffff00"),
            Attributes.of("bookmark:b", true));
    private static final List<Attributes> OBJECT_FORMATS = List.of(
            Attributes.of("ref", "a"),
            Attributes.of("image", "data:image/png;base64,AAAA").with("bold", true));
    private static final List<Attributes> LINE_FORMATS = List.of(
            Attributes.of("block", "h1"),
            Attributes.of("block", "bullet").with("indent", 2),
            Attributes.of("cell", "t/0/0").with("bookmark:a", true),
            Attributes.of("cell", "t/0/1").with("removed", "row"));
    private static final List<Attributes> REMOVALS = List.of(
            Attributes.of("bold", null),
            Attributes.of("link", null),
            Attributes.of("block", null),
            Attributes.of("bookmark:a", null).with("ref", null));

    private final SplittableRandom random;

    RandomDeltas(long seed) {
        random = new SplittableRandom(seed);
    }

    int nextInt(int bound) {
        return random.nextInt(bound);
    }

    Document createDocument(int maxLength) {
        DeltaBuilder content = Delta.builder();
        appendInserts(content, random.nextInt(maxLength));
        return Document.fromContent(content.insert("\n").build());
    }

    /** Returns a valid edit with one to three operations, each on up to {@code maxSpan} characters. */
    Delta createEdit(Document document, int maxSpan) {
        DeltaBuilder edit = Delta.builder();
        int lastIndex = document.getLength() - 1;
        int index = 0;
        for (int count = random.nextBoolean() ? 1 : 1 + random.nextInt(3); count > 0 && index <= lastIndex; count--) {
            int start = alignIndex(document, random.nextInt(index, lastIndex + 1));
            int end = alignIndex(document, Math.min(start + 1 + random.nextInt(maxSpan), lastIndex));
            edit.retain(start - index);
            index = start;
            switch (random.nextInt(5)) {
                case 0, 1 -> appendInserts(edit, 1 + random.nextInt(maxSpan));
                case 2, 3 -> {
                    edit.delete(end - start);
                    index = end;
                }
                default -> {
                    index = end == lastIndex ? end + 1 : end;
                    appendFormats(edit, document.getText(start, index));
                }
            }
        }
        return edit.build();
    }

    private void appendFormats(DeltaBuilder edit, String text) {
        boolean removes = random.nextInt(3) == 0;
        Attributes inline = pickElement(removes ? REMOVALS : INLINE_FORMATS);
        Attributes line = pickElement(removes ? REMOVALS : LINE_FORMATS);
        text.chars().forEach(unit -> edit.retain(1, unit == '\n' ? line : inline));
    }

    private void appendInserts(DeltaBuilder builder, int count) {
        for (int index = 0; index < count; index++) {
            String character = pickElement(CHARACTERS);
            List<Attributes> formats = switch (character) {
                case "\n" -> LINE_FORMATS;
                case "\uFFFC" -> OBJECT_FORMATS;
                default -> INLINE_FORMATS;
            };
            builder.insert(character, random.nextInt(8) == 0 ? pickElement(formats) : Attributes.NONE);
        }
    }

    private static int alignIndex(Document document, int index) {
        return Character.isLowSurrogate(document.getCharAt(index)) ? index + 1 : index;
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
