package dev.lattice.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import java.util.OptionalLong;

/**
 * The time of a log record, by which a restore selects it. An entry or a freeze has it in a field. Other kinds have it after
 * their fields, where earlier releases ignore it, so a new field of such a kind must follow the time.
 */
public final class RecordTimes {
    private RecordTimes() {}

    /** Returns the payload of {@code record}, which its owner appends at {@code timeMillis}. */
    public static byte[] encodeRecord(LogRecord record, long timeMillis) {
        byte[] fields = record.encode();
        return hasTrailingTime(record)
                ? new ByteWriter(fields.length + Long.BYTES)
                        .writeRaw(fields)
                        .writeInt64(timeMillis)
                        .toByteArray()
                : fields;
    }

    /** Returns nothing for a record that only prepares a later one, or that release 0.5.0 or an earlier one has written. */
    public static OptionalLong findTimeMillis(LogRecord record, byte[] payload) {
        if (record instanceof LogRecord.Numbered numbered) {
            return OptionalLong.of(numbered.decodeHeader().timeMillis());
        }
        if (record instanceof LogRecord.Freeze freeze) {
            return OptionalLong.of(freeze.stamp().timeMillis());
        }
        if (!hasTrailingTime(record)) {
            return OptionalLong.empty();
        }
        var reader = new ByteReader(payload);
        LogRecord.readRecord(reader, payload);
        return reader.getRemainingBytes() >= Long.BYTES ? OptionalLong.of(reader.readInt64()) : OptionalLong.empty();
    }

    /** Returns whether {@code record} changes what users read, although it is no entry, freeze, hold or deletion. */
    public static boolean isVisibleChange(LogRecord record) {
        return (record instanceof LogRecord.VersionName name && !AttachedProvenances.isProvenance(name))
                || record instanceof LogRecord.CommentThreads
                || record instanceof LogRecord.ConflictReport
                || record instanceof LogRecord.ConflictResolution
                || record instanceof LogRecord.DisputeCheckpoint
                || (record instanceof LogRecord.Restoration part && part.last());
    }

    /** The fields of a conflict report, and of a record that omits its request's key, have no end that a reader can find. */
    private static boolean hasTrailingTime(LogRecord record) {
        return (record instanceof LogRecord.VersionName name && name.requestKey() != null)
                || (record instanceof LogRecord.Hold change && change.requestKey() != null)
                || record instanceof LogRecord.CommentThreads
                || record instanceof LogRecord.ConflictResolution
                || record instanceof LogRecord.DisputeCheckpoint
                || record instanceof LogRecord.Deletion
                || (record instanceof LogRecord.Restoration part && part.last());
    }
}
