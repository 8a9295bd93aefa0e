package dev.lattice.sequencer.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;

/** The format version that starts every log record and every stored value of this package. */
final class StoredFormat {
    private static final int VERSION = 1;

    private StoredFormat() {}

    static ByteWriter startValue(int expectedBytes) {
        return new ByteWriter(expectedBytes).writeByte(VERSION);
    }

    static byte[] encodeValue(Encodable value) {
        ByteWriter writer = startValue(64);
        value.writeTo(writer);
        return writer.toByteArray();
    }

    static ByteReader openValue(byte[] value) {
        var reader = new ByteReader(value);
        int version = reader.readByte();
        if (version != VERSION) {
            throw new MalformedDataException(
                    "Stored format version=" + version + " is not supportedVersion=" + VERSION);
        }
        return reader;
    }
}
