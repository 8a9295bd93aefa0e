package dev.lattice.archive.format;

import dev.lattice.archive.storage.ObjectStore;
import java.io.IOException;
import java.util.Optional;

/**
 * The only object that is overwritten, by the active archiver in every round. It keeps other archivers on standby, and
 * exposes a loss of the last segments. No data depends on it, so a late write by a paused archiver does no harm.
 *
 * @param lastSequence a segment that exists, or 0
 * @param completeMillis the segments through that one have every entry that was committed before this time
 */
public record ArchiveHead(String writerId, long writtenMillis, long lastSequence, long completeMillis) {
    public static final String KEY = "head";

    /** Returns nothing if the head is missing or damaged. */
    public static Optional<ArchiveHead> readHead(ObjectStore store) throws IOException {
        try {
            return Optional.of(ObjectCodec.readObject(
                    store,
                    KEY,
                    reader -> new ArchiveHead(
                            reader.readString(), reader.readVarint(), reader.readVarint(), reader.readVarint())));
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
                        .writeVarint(completeMillis));
    }
}
