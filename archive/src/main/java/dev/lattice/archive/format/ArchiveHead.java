package dev.lattice.archive.format;

import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.protocol.codec.ByteReader;
import java.io.IOException;
import java.util.Optional;

/**
 * The only object that is overwritten, by the active archiver in every round. It keeps other archivers on standby, and
 * exposes a loss of the last segments. No data depends on it, so a late write by a paused archiver does no harm.
 *
 * @param lastSequence a segment that exists, or 0
 * @param completeMillis the segments through that one have every entry that was committed before this time
 * @param lastChangeSequence no later segment through {@code lastSequence} {@linkplain Segment#hasLaterChanges has later changes}
 * @param reachCount the shards whose owners have answered in this round, plus 1 if the coordinators answer
 */
public record ArchiveHead(
        String writerId,
        long writtenMillis,
        long lastSequence,
        long completeMillis,
        long lastChangeSequence,
        int reachCount) {
    public static final String KEY = "head";

    /** Returns nothing if the head is missing or damaged. */
    public static Optional<ArchiveHead> readHead(ObjectStore store) throws IOException {
        try {
            return Optional.of(ObjectCodec.readObject(store, KEY, ArchiveHead::readFrom));
        } catch (DamagedObjectException damage) {
            return Optional.empty();
        }
    }

    public void writeHead(ObjectStore store) throws IOException {
        ObjectCodec.writeObject(
                store,
                KEY,
                128,
                writer -> writer.writeString(writerId)
                        .writeVarint(writtenMillis)
                        .writeVarint(lastSequence)
                        .writeVarint(completeMillis)
                        .writeVarint(lastChangeSequence)
                        .writeVarint(reachCount));
    }

    /** Release 0.5.0 wrote neither of the last two fields. */
    private static ArchiveHead readFrom(ByteReader reader) {
        String writerId = reader.readString();
        long writtenMillis = reader.readVarint();
        long lastSequence = reader.readVarint();
        return new ArchiveHead(
                writerId,
                writtenMillis,
                lastSequence,
                reader.readVarint(),
                reader.hasRemaining() ? reader.readVarint() : lastSequence,
                reader.hasRemaining() ? reader.readVarint32() : Integer.MAX_VALUE);
    }
}
