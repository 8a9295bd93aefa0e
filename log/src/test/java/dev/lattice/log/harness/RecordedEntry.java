package dev.lattice.log.harness;

import dev.lattice.protocol.codec.ByteReader;

/** An entry's index and the unique ID at the start of its payload. */
public record RecordedEntry(long index, long payloadId) {
    static RecordedEntry fromPayload(long index, byte[] payload) {
        return new RecordedEntry(index, new ByteReader(payload).readInt64());
    }
}
