package dev.lattice.protocol.codec;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Schema;

/** The binary form of a delta without the text and the attributes of its inserts. See docs/integrators/protocol.md#originals. */
public final class OutlineCodec {
    private static final String PLACEHOLDER = "?";

    private OutlineCodec() {}

    /** Joins adjacent inserts, so deltas that differ only in their inserts' text or attributes get equal bytes. */
    public static byte[] encode(Delta delta) {
        DeltaCodec.requireEncodableSize(delta);
        var components = new ByteWriter();
        int count = 0;
        int length = 0;
        for (int index = 0; index < delta.getComponentCount(); index++) {
            Component component = delta.getComponent(index);
            length += component.length();
            boolean hasNext = index + 1 < delta.getComponentCount();
            if (component.isInsert() && hasNext && delta.getComponent(index + 1).isInsert()) {
                continue;
            }
            if (component.isInsert()) {
                DeltaCodec.writeInsertHeader(components, length, Attributes.NONE);
            } else {
                DeltaCodec.writeRetainOrDeleteHeader(components, component);
                DeltaCodec.writeAttributes(components, component.attributes());
            }
            count++;
            length = 0;
        }
        return new ByteWriter().writeVarint(count).writeAll(components).toByteArray();
    }

    /**
     * Returns a delta whose inserts hold placeholders. Throws {@link MalformedDataException} or {@link
     * dev.lattice.ot.InvalidDeltaException}, also if they exceed {@code maxInsertedLength}.
     */
    public static Delta decode(byte[] outline, int maxInsertedLength) {
        var reader = new ByteReader(outline);
        DeltaBuilder delta = Delta.builder();
        long insertedLength = 0;
        long baseLength = 0;
        for (int count = DeltaCodec.readComponentCount(reader); count > 0; count--) {
            long header = reader.readVarint();
            int textLength = DeltaCodec.getTextBytes(header);
            Component component = textLength == 0 ? DeltaCodec.readComponent(reader, header, null) : null;
            insertedLength += textLength;
            baseLength += component == null ? 0 : component.length();
            if (insertedLength > maxInsertedLength || baseLength > 2L * Schema.MAX_DOCUMENT_LENGTH) {
                throw new MalformedDataException("An outline with insertedLength=%d and baseLength=%d is too long"
                        .formatted(insertedLength, baseLength));
            }
            delta.append(component == null ? createPlaceholder(textLength) : component);
        }
        reader.requireEnd();
        return delta.build();
    }

    /** Returns {@code delta} without its changes to the formats of existing text, which move no index. */
    public static Delta removeFormatChanges(Delta delta) {
        DeltaBuilder result = Delta.builder();
        for (Component component : delta.getComponents()) {
            result.append(component.isRetain() ? Component.retain(component.length(), Attributes.NONE) : component);
        }
        return result.build();
    }

    public static Component createPlaceholder(int length) {
        return Component.insert(PLACEHOLDER.repeat(length), Attributes.NONE);
    }
}
