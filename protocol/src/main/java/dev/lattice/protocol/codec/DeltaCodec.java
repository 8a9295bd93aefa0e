package dev.lattice.protocol.codec;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.InvalidDeltaException.Reason;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Limits;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of a delta. See docs/integrators/protocol.md.
 *
 * <p>Reading throws only {@link InvalidDeltaException}, for malformed bytes too. It checks canonical form and the
 * attribute allowlist; {@link Document#apply} checks the rest.
 */
public final class DeltaCodec {
    private static final int KIND_RETAIN = 0;
    private static final int KIND_INSERT = 1;
    private static final int KIND_DELETE = 2;
    private static final int KIND_MASK = 3;
    private static final int HAS_ATTRIBUTES = 4;
    private static final int LENGTH_SHIFT = 3;

    private static final int TAG_NULL = 0;
    private static final int TAG_TRUE = 1;
    private static final int TAG_STRING = 2;
    private static final int TAG_INTEGER = 3;

    /** Most inserts are one ASCII character, and sharing these strings saves two allocations for each. */
    private static final String[] ASCII_STRINGS =
            IntStream.range(0, 128).mapToObj(Character::toString).toArray(String[]::new);

    private DeltaCodec() {}

    public static byte[] encode(Delta delta) {
        int expectedBytes = 32 + 8 * delta.getComponentCount();
        // The pieces of a long insert are copied once, by toByteArray.
        ByteWriter writer = delta.getInsertedLength() > Utf8Pieces.PIECE_LENGTH
                ? ByteWriter.createGathering(expectedBytes)
                : new ByteWriter(expectedBytes + delta.getInsertedLength() / 8 * 9);
        writeDelta(writer, delta);
        return writer.toByteArray();
    }

    public static Delta decode(byte[] bytes) {
        return decode(new ByteReader(bytes));
    }

    /** Reads a delta that occupies all remaining bytes of {@code reader}. */
    public static Delta decode(ByteReader reader) {
        Delta delta = readDelta(reader);
        requireEnd(reader.getRemainingBytes());
        return delta;
    }

    /** The text of {@code delta} must be well-formed UTF-16, as that of every validated delta is. */
    public static void writeDelta(ByteWriter writer, Delta delta) {
        requireEncodableSize(delta);
        writer.writeVarint(delta.getComponentCount());
        for (int index = 0; index < delta.getComponentCount(); index++) {
            Component component = delta.getComponent(index);
            if (component.text().length() > Utf8Pieces.PIECE_LENGTH) {
                List<byte[]> pieces = new ArrayList<>();
                Utf8Pieces.encodeText(component.text(), 0, component.length(), pieces::add);
                writeInsertHeader(
                        writer, pieces.stream().mapToInt(piece -> piece.length).sum(), component.attributes());
                pieces.forEach(writer::writeImmutable);
            } else if (component.isInsert()) {
                byte[] text = component.text().getBytes(StandardCharsets.UTF_8);
                writeInsertHeader(writer, text.length, component.attributes()).writeRaw(text);
            } else {
                writeRetainOrDeleteHeader(writer, component);
            }
            writeAttributes(writer, component.attributes());
        }
    }

    /** In memory, the parts of a transformed range share one link. An encoding repeats it for each, which can take gigabytes. */
    static void requireEncodableSize(Delta delta) {
        long formatBytes = delta.getFormatBytes();
        if (formatBytes > Limits.MAX_CONTENT_BYTES) {
            throw new InvalidDeltaException(
                    Reason.EDIT_TOO_LARGE,
                    "formatBytes=" + formatBytes + " exceeds the limit of " + Schema.MAX_FORMAT_BYTES);
        }
    }

    static ByteWriter writeInsertHeader(ByteWriter writer, int textBytes, Attributes attributes) {
        return writeHeader(writer, KIND_INSERT, textBytes, attributes);
    }

    static ByteWriter writeRetainOrDeleteHeader(ByteWriter writer, Component component) {
        int kind = component.isRetain() ? KIND_RETAIN : KIND_DELETE;
        return writeHeader(writer, kind, component.length(), component.attributes());
    }

    static ByteWriter writeAttributes(ByteWriter writer, Attributes attributes) {
        if (!attributes.isEmpty()) {
            writer.writeVarint(attributes.size());
            attributes.forEach((key, value) -> writeAttribute(writer, key, value));
        }
        return writer;
    }

    private static ByteWriter writeHeader(ByteWriter writer, int kind, int length, Attributes attributes) {
        return writer.writeVarint(((long) length << LENGTH_SHIFT) | (attributes.isEmpty() ? 0 : HAS_ATTRIBUTES) | kind);
    }

    public static Delta readDelta(ByteReader reader) {
        try {
            return readComponents(reader, readComponentCount(reader));
        } catch (MalformedDataException exception) {
            throw createMalformedDelta(exception);
        }
    }

    static int readComponentCount(ByteReader reader) {
        long componentCount = reader.readVarint();
        requireComponentCount(componentCount);
        return (int) componentCount;
    }

    static void requireEnd(int remainingBytes) {
        if (remainingBytes > 0) {
            throw InvalidDeltaException.createInvalidDelta("The delta is followed by remainingBytes=" + remainingBytes);
        }
    }

    static InvalidDeltaException createMalformedDelta(MalformedDataException cause) {
        return InvalidDeltaException.createInvalidDelta("Malformed delta: " + cause.getMessage());
    }

    static void requireComponentCount(long componentCount) {
        if (componentCount > Schema.MAX_COMPONENT_COUNT) {
            throw new InvalidDeltaException(
                    Reason.EDIT_TOO_LARGE,
                    "componentCount=" + componentCount + " exceeds the limit of " + Schema.MAX_COMPONENT_COUNT);
        }
    }

    private static Delta readComponents(ByteReader reader, int componentCount) {
        if (componentCount == 0) {
            return Delta.EMPTY;
        }
        Component first = readComponent(reader);
        if (componentCount == 1) {
            return Delta.fromCanonical(List.of(first));
        }
        Component second = readComponent(reader);
        // A keystroke needs no list, and is canonical by its shape.
        if (componentCount == 2 && first.isRetain() && first.attributes().isEmpty() && !second.isRetain()) {
            return second.isInsert()
                    ? Delta.insertAt(first.length(), second.text(), second.attributes())
                    : Delta.deleteAt(first.length(), second.length());
        }
        var components = new ArrayList<>(List.of(first, second));
        while (components.size() < componentCount) {
            components.add(readComponent(reader));
        }
        return Delta.fromCanonical(components);
    }

    /** Returns how many bytes of text follow the {@code header} of a valid component. */
    static int getTextBytes(long header) {
        return (header & KIND_MASK) == KIND_INSERT ? getLength(header) : 0;
    }

    static boolean hasAttributes(long header) {
        return (header & HAS_ATTRIBUTES) != 0;
    }

    private static int getLength(long header) {
        if (header >>> LENGTH_SHIFT > Integer.MAX_VALUE) {
            throw new MalformedDataException("Component length=" + (header >>> LENGTH_SHIFT) + " exceeds 31 bits");
        }
        return (int) (header >>> LENGTH_SHIFT);
    }

    private static Component readComponent(ByteReader reader) {
        return readComponent(reader, reader.readVarint(), null);
    }

    /** @param window the source of {@code reader}, or null if that holds the whole delta */
    static Component readComponent(ByteReader reader, long header, @Nullable ChunkWindow window) {
        int length = getLength(header);
        Component.Kind kind = switch ((int) (header & KIND_MASK)) {
            case KIND_RETAIN -> Component.Kind.RETAIN;
            case KIND_INSERT -> Component.Kind.INSERT;
            case KIND_DELETE -> Component.Kind.DELETE;
            default -> throw new MalformedDataException("Unknown component kind=" + (header & KIND_MASK));
        };
        String text = "";
        if (kind == Component.Kind.INSERT) {
            text = readText(reader, length);
            length = text.length();
        }
        return new Component(
                kind, length, text, readAttributes(window == null ? reader : window.openAttributes(header), header));
    }

    private static String readText(ByteReader reader, int byteCount) {
        if (byteCount == 1 && reader.hasRemaining() && reader.getBuffer()[reader.getPosition()] >= 0) {
            return ASCII_STRINGS[reader.readByte()];
        }
        return reader.readUtf8(byteCount);
    }

    static Attributes readAttributes(ByteReader reader, long header) {
        return hasAttributes(header) ? AttributeCache.readAttributes(reader) : Attributes.NONE;
    }

    static Attributes parseAttributes(ByteReader reader) {
        int count = reader.readVarint32();
        if (count == 0) {
            throw new MalformedDataException("An attribute list must not be empty");
        }
        Attributes.Builder attributes = Attributes.NONE.toBuilder();
        String previousKey = "";
        for (int index = 0; index < count; index++) {
            String key = reader.readString();
            attributes.put(key, readAttributeValue(reader));
            if (key.compareTo(previousKey) <= 0) {
                throw new MalformedDataException("Attribute key=" + key + " must sort after key=" + previousKey);
            }
            previousKey = key;
        }
        return attributes.build();
    }

    /** Skips one attribute, except for the bytes of a string value, and returns their count. */
    static int skipAttributeHeader(ByteReader reader) {
        reader.skipBytes(reader.readVarint32());
        int tag = reader.readByte();
        int number = tag == TAG_STRING || tag == TAG_INTEGER ? reader.readVarint32() : 0;
        return tag == TAG_STRING ? number : 0;
    }

    private static @Nullable Object readAttributeValue(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case TAG_NULL -> null;
            case TAG_TRUE -> true;
            case TAG_STRING -> reader.readString();
            case TAG_INTEGER -> reader.readVarint32();
            default -> throw new MalformedDataException("Unknown attribute value tag=" + tag);
        };
    }

    private static void writeAttribute(ByteWriter writer, String key, @Nullable Object value) {
        writer.writeString(key);
        if (value instanceof String text) {
            writer.writeByte(TAG_STRING).writeString(text);
        } else if (value instanceof Integer number) {
            writer.writeByte(TAG_INTEGER).writeVarint(number);
        } else {
            writer.writeByte(value == null ? TAG_NULL : TAG_TRUE);
        }
    }
}
