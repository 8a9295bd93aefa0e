package dev.lattice.archive.format;

import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import java.io.IOException;
import java.util.function.Function;

/** The encoding of segments and the head: a compressed format version, followed by the object's fields. */
final class ObjectCodec {
    private static final int VERSION = 1;

    private ObjectCodec() {}

    static void writeObject(ObjectStore store, String key, int expectedBytes, Encodable value) throws IOException {
        var writer = new ByteWriter(expectedBytes).writeByte(VERSION);
        value.writeTo(writer);
        store.writeObject(key, Compression.compress(writer));
    }

    /** Throws a {@link DamagedObjectException} if the object is missing or damaged. */
    static <T> T readObject(ObjectStore store, String key, Function<ByteReader, T> readValue) throws IOException {
        return DamagedObjectException.confirmDamage(() -> readOnce(store, key, readValue));
    }

    private static <T> T readOnce(ObjectStore store, String key, Function<ByteReader, T> readValue) throws IOException {
        byte[] frame =
                store.readObject(key).orElseThrow(() -> new DamagedObjectException(store, key, "it does not exist"));
        try {
            var reader = new ByteReader(Compression.decompress(frame));
            int version = reader.readByte();
            if (version != VERSION) {
                throw new IllegalArgumentException("%s has formatVersion=%d, but this release reads %d"
                        .formatted(store.getLocation(key), version, VERSION));
            }
            return readValue.apply(reader);
        } catch (MalformedDataException exception) {
            throw new DamagedObjectException(store, key, String.valueOf(exception.getMessage()));
        }
    }
}
