package dev.lattice.store;

import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.KeyValueReader;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The provenances of entries that were logged below feature level 5. Each is the name of a version that cannot exist, so a replica of
 * release 0.4.0 stores the same bytes, and never lists them. See journal/level-4-conflicts.md.
 *
 * <p>The record precedes its entry. A failover can give that number to another entry, so the record has the entry's checksum.
 */
public final class AttachedProvenances {
    private static final long SEQ_OFFSET = 1L << 62;
    private static final int MAX_PAGE_LENGTH = 1 << 20;

    private final KeyValueReader store;
    private final DocumentKeys keys;
    private final long lastSeq;
    private final Map<Long, String> overlayNames = new HashMap<>();
    private final Map<Long, String> pageNames = new HashMap<>();
    private long pageLastSeq;
    private long pageLength;

    /** Creates a cursor over the entries through {@code lastSeq}. */
    AttachedProvenances(KeyValueReader store, DocumentKeys keys, List<LogRecord> overlay, long lastSeq) {
        this.store = store;
        this.keys = keys;
        this.lastSeq = lastSeq;
        for (LogRecord record : overlay) {
            if (record instanceof LogRecord.VersionName name && isProvenance(name)) {
                overlayNames.put(name.seq() - SEQ_OFFSET, name.name());
            }
        }
    }

    static boolean isProvenance(LogRecord.VersionName name) {
        return name.seq() > SEQ_OFFSET;
    }

    /** Returns the record that must precede {@code edit}. */
    public static LogRecord createRecord(LogRecord.Edit edit, Provenance provenance) {
        var writer = new ByteWriter().writeInt32(computeChecksum(edit.entry()));
        provenance.writeTo(writer);
        return new LogRecord.VersionName(
                edit.documentId(), SEQ_OFFSET + edit.seq(), Base64.getEncoder().encodeToString(writer.toByteArray()));
    }

    /** Returns {@code edit} with its provenance, if {@code previous}, the document's preceding record, has that. */
    public static LogRecord.Edit joinRecords(@Nullable LogRecord previous, LogRecord.Edit edit) {
        if (!(previous instanceof LogRecord.VersionName name)
                || name.seq() != SEQ_OFFSET + edit.seq()
                || !edit.provenance().isEmpty()) {
            return edit;
        }
        return new LogRecord.Edit(
                edit.documentId(),
                edit.seq(),
                edit.entry(),
                edit.schemaVersion(),
                edit.originals(),
                decodeName(name.name(), edit.entry()),
                edit.needsCheck());
    }

    /** Calls must have ascending {@code seq}. Blocks. */
    Provenance findProvenance(long seq, Entry entry) {
        if (seq > pageLastSeq) {
            readPage(seq);
        }
        String name = overlayNames.getOrDefault(seq, pageNames.get(seq));
        return name == null ? Provenance.NONE : decodeName(name, entry.toBytes());
    }

    private void readPage(long firstSeq) {
        pageNames.clear();
        pageLength = 0;
        pageLastSeq = lastSeq;
        byte[] endKey = keys.createNameKey(SEQ_OFFSET + lastSeq + 1);
        store.scanRange(keys.createNameKey(SEQ_OFFSET + firstSeq), endKey, stored -> {
            long seq = DocumentKeys.parseSeq(stored.key()) - SEQ_OFFSET;
            pageNames.put(seq, StoredFormat.openValue(stored.value()).readString());
            pageLength += stored.value().length;
            pageLastSeq = pageLength < MAX_PAGE_LENGTH ? lastSeq : seq;
            return pageLength < MAX_PAGE_LENGTH;
        });
    }

    private static Provenance decodeName(String name, byte[] entry) {
        var reader = new ByteReader(Base64.getDecoder().decode(name));
        return reader.readInt32() == computeChecksum(entry) ? Provenance.readFrom(reader) : Provenance.NONE;
    }

    private static int computeChecksum(byte[] entry) {
        var checksum = new CRC32C();
        checksum.update(entry);
        return (int) checksum.getValue();
    }
}
