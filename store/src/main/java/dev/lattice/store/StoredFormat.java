package dev.lattice.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;

/** The format version that starts every log record and every stored value of this package, after {@link ValueCompression}. */
final class StoredFormat {
    private static final int VERSION = 1;
    private static final int MAX_PREALLOCATED_BYTES = 128 << 10;

    private StoredFormat() {}

    static ByteWriter startValue(int expectedBytes) {
        // A large value is then copied once, by toByteArray.
        ByteWriter writer = expectedBytes <= MAX_PREALLOCATED_BYTES
                ? new ByteWriter(expectedBytes)
                : ByteWriter.createGathering(64);
        return writer.writeByte(VERSION);
    }

    static byte[] encodeValue(Encodable value) {
        ByteWriter writer = startValue(64);
        value.writeTo(writer);
        return writer.toByteArray();
    }

    static ByteReader openValue(byte[] value) {
        var reader = new ByteReader(ValueCompression.decompressValue(value));
        requireVersion(reader.readByte());
        return reader;
    }

    static void requireVersion(int version) {
        if (version != VERSION) {
            throw new MalformedDataException(
                    "Stored format version=" + version + " is not supportedVersion=" + VERSION);
        }
    }
}
