package dev.lattice.store;

import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/**
 * A conflict in version {@code conflict.seq()}, as it is stored below feature level 5.
 *
 * @param isRestricted whether only the history permission shows the wordings
 * @param remainder the further fields, which every replica must store unchanged. Empty in a mark of release 0.2.0
 */
public record StoredMark(Conflict conflict, boolean isRestricted, boolean isOpen, byte[] remainder)
        implements Encodable {
    /** How many of the conflict's users, from the first, get its wordings unless the mark has another count. */
    private static final int DEFAULT_READER_COUNT = 2;

    private static final int TEXT_COUNT = 2;

    /**
     * Returns an open mark, whose wordings the first {@code readerCount} users may read. An owner of an earlier release reads the texts
     * that it lacks from the document. A count of 1, or above the default, needs feature level 4.
     */
    public static StoredMark fromConflict(Conflict conflict, int readerCount) {
        var remainder = new ByteWriter().writeRaw(new byte[TEXT_COUNT]);
        if (readerCount != 0
                && readerCount
                        != Math.min(DEFAULT_READER_COUNT, conflict.users().size())) {
            long seq = conflict.seq();
            // The details of release 0.4.0 for a mark that has no flag, no cut and no history before its version.
            remainder
                    .writeVarint(readerCount)
                    .writeRaw(new byte[2])
                    .writeVarint(seq)
                    .writeBoolean(false);
            remainder.writeVarint(seq).writeVarint(seq).writeVarint(seq - 1).writeRaw(new byte[4]);
        }
        return new StoredMark(
                conflict, readerCount == 0 && !conflict.wordings().isEmpty(), true, remainder.toByteArray());
    }

    static StoredMark readFrom(ByteReader reader) {
        Conflict conflict = Conflict.readFrom(reader);
        return reader.hasRemaining()
                ? new StoredMark(
                        conflict.readUsers(reader),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readRaw(reader.getRemainingBytes()))
                : new StoredMark(conflict, false, true, new byte[0]);
    }

    /** Returns the users who get the wordings without the history permission. */
    public List<String> listReaders() {
        ByteReader details = openDetails();
        int readerCount = details.hasRemaining() ? details.readVarint32() : DEFAULT_READER_COUNT;
        return conflict.users().stream().limit(isRestricted ? 0 : readerCount).toList();
    }

    /** Returns the conflict without the wordings that were withheld, as half typed or as next to a third user's text. */
    public Conflict getOfferedConflict() {
        ByteReader details = openDetails();
        if (!details.hasRemaining()) {
            return conflict;
        }
        details.readVarint32();
        boolean isProvisional = details.readBoolean();
        boolean isExtended = details.readBoolean();
        return isProvisional || isExtended ? conflict.withoutWordings() : conflict;
    }

    private ByteReader openDetails() {
        var reader = new ByteReader(remainder);
        for (int index = 0; index < TEXT_COUNT && reader.hasRemaining(); index++) {
            if (reader.readBoolean()) {
                reader.skipBytes(reader.readVarint32());
            }
        }
        return reader;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        conflict.writeTo(writer);
        // Earlier releases encode a mark again when they store it, and omit these fields if all have their defaults.
        if (isRestricted
                || !isOpen
                || remainder.length > TEXT_COUNT
                || !conflict.users().equals(Conflict.listAuthors(conflict.wordings()))) {
            conflict.writeUsers(writer);
            writer.writeBoolean(isRestricted).writeBoolean(isOpen).writeRaw(remainder);
        }
    }
}
