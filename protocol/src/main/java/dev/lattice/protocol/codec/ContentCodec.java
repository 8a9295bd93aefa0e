package dev.lattice.protocol.codec;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.ContentScanner;
import dev.lattice.ot.Document;
import dev.lattice.ot.DocumentBuilder;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Utf8RunVisitor;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Converts between a whole {@link Document} and the bytes that {@link DeltaCodec} gives its delta, without building
 * that delta or decoding its text. Reading throws only {@link InvalidDeltaException}.
 */
public final class ContentCodec {
    private ContentCodec() {}

    public static byte[] encode(Document content) {
        var writer = new RunWriter(content);
        content.visitUtf8Runs(writer);
        ByteWriter runs = writer.runs;
        int size = ByteWriter.getVarintSize(writer.runCount) + runs.size();
        var encoded = new byte[size];
        ByteWriter header = new ByteWriter().writeVarint(writer.runCount);
        System.arraycopy(header.getBuffer(), 0, encoded, 0, header.size());
        System.arraycopy(runs.getBuffer(), 0, encoded, header.size(), runs.size());
        return encoded;
    }

    /** Reads a document that occupies all remaining bytes of {@code reader}. */
    public static Document decode(ByteReader reader) {
        var builder = new DocumentBuilder();
        readRuns(reader, builder);
        return builder.build();
    }

    /** Makes the checks of {@link #decode}, but retains nothing. */
    public static ContentScanner.Summary scanContent(byte[] bytes) {
        var scanner = new ContentScanner();
        readRuns(new ByteReader(bytes), scanner);
        return scanner.finishContent();
    }

    private static void readRuns(ByteReader reader, Utf8RunVisitor visitor) {
        var attributeReader = new AttributeReader();
        try {
            int runCount = DeltaCodec.readComponentCount(reader);
            for (int run = 0; run < runCount; run++) {
                long header = reader.readVarint();
                int byteCount = DeltaCodec.getTextBytes(header);
                if (byteCount == 0) {
                    throw InvalidDeltaException.createInvalidDelta(
                            "Content must have only inserts of text, but does not at componentIndex=" + run);
                }
                int start = reader.skipBytes(byteCount);
                Attributes attributes = DeltaCodec.hasAttributes(header)
                        ? attributeReader.readAttributes(reader, header)
                        : Attributes.NONE;
                visitor.visitRun(reader.getBuffer(), start, start + byteCount, attributes);
            }
        } catch (MalformedDataException exception) {
            throw DeltaCodec.createMalformedDelta(exception);
        }
        DeltaCodec.requireEnd(reader);
    }

    /** Recognizes recent attribute lists by their bytes. A list is self-delimiting, so an equal prefix is an equal list. */
    private static final class AttributeReader {
        private static final int CAPACITY = 8;

        private final int[] starts = new int[CAPACITY];
        private final int[] lengths = new int[CAPACITY];
        private final Attributes[] values = new Attributes[CAPACITY];
        private int missCount;

        Attributes readAttributes(ByteReader reader, long header) {
            byte[] buffer = reader.getBuffer();
            int start = reader.getPosition();
            for (int slot = Math.min(missCount, CAPACITY) - 1; slot >= 0; slot--) {
                int length = lengths[slot];
                if (length <= reader.getRemainingBytes()
                        && Arrays.equals(buffer, start, start + length, buffer, starts[slot], starts[slot] + length)) {
                    reader.skipBytes(length);
                    return values[slot];
                }
            }
            int slot = missCount++ % CAPACITY;
            values[slot] = DeltaCodec.readAttributes(reader, header);
            starts[slot] = start;
            lengths[slot] = reader.getPosition() - start;
            return values[slot];
        }
    }

    private static final class RunWriter implements Utf8RunVisitor {
        final ByteWriter runs;
        int runCount;
        private final Map<Attributes, byte[]> encodedAttributes = new HashMap<>();

        RunWriter(Document content) {
            // Room for attributes and some non-ASCII text, so that the buffer of a large content does not double.
            runs = new ByteWriter(32 + content.getLength() / 8 * 9 + (int) content.getFormatBytes());
        }

        @Override
        public void visitRun(byte[] utf8, int start, int end, Attributes attributes) {
            runCount++;
            DeltaCodec.writeInsertHeader(runs, end - start, attributes).writeRaw(utf8, start, end - start);
            if (!attributes.isEmpty()) {
                runs.writeRaw(encodedAttributes.computeIfAbsent(
                        attributes,
                        key -> DeltaCodec.writeAttributes(new ByteWriter(), key).toByteArray()));
            }
        }
    }
}
