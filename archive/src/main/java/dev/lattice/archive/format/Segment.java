package dev.lattice.archive.format;

import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.sequencer.admin.LogPage;
import dev.lattice.store.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The entries of all shards that one round has read. It continues a segment with the previous {@code sequence}. Two
 * archivers can use the same sequence; their keys differ, and their entries agree, because only committed ones are read.
 *
 * @param timeMillis every entry was committed before this time
 * @param revocations those that its archiver had not written yet
 * @param cursors of every shard, after {@code pages}
 * @param previousChangeSequence no segment between that one and this one {@linkplain #hasLaterChanges has later changes}, so
 *     their loss does not affect a restore to an earlier time
 */
public record Segment(
        long sequence,
        long timeMillis,
        int featureLevel,
        List<StoredRevocation> revocations,
        List<ShardCursor> cursors,
        List<LogPage> pages,
        long previousChangeSequence) {
    public static final String DIRECTORY = "log";

    private static final int SEGMENTS_PER_DIRECTORY = 1000;
    private static final Pattern KEY_SYNTAX = Pattern.compile(DIRECTORY + "/\\d{9}/(\\d{12})-[-0-9a-f]{36}\\.zst");

    /** Returns a string that precedes the keys of {@code sequence}, and follows those of all earlier segments. */
    public static String createKeyPrefix(long sequence) {
        return String.format(Locale.ROOT, "%s/%09d/%012d-", DIRECTORY, sequence / SEGMENTS_PER_DIRECTORY, sequence);
    }

    /** Returns the keys of the segments from {@code firstSequence} on, by sequence. */
    public static NavigableMap<Long, List<String>> listSegments(ObjectStore store, long firstSequence)
            throws IOException {
        NavigableMap<Long, List<String>> keysBySequence = new TreeMap<>();
        for (String key : store.listKeys(DIRECTORY, createKeyPrefix(firstSequence))) {
            Matcher matcher = KEY_SYNTAX.matcher(key);
            if (matcher.matches()) {
                keysBySequence
                        .computeIfAbsent(Long.parseLong(matcher.group(1)), sequence -> new ArrayList<>(1))
                        .add(key);
            }
        }
        return keysBySequence;
    }

    /** Throws a {@link DamagedObjectException} unless {@code key} holds an intact segment with its sequence. */
    public static Segment readSegment(ObjectStore store, String key) throws IOException {
        Segment segment = ObjectCodec.readObject(store, key, Segment::readFrom);
        if (!key.startsWith(createKeyPrefix(segment.sequence))) {
            throw new DamagedObjectException(store, key, "it has sequence=" + segment.sequence);
        }
        return segment;
    }

    /** Release 0.5.0 did not write the last field. */
    private static Segment readFrom(ByteReader reader) {
        long sequence = reader.readVarint();
        return new Segment(
                sequence,
                reader.readVarint(),
                reader.readVarint32(),
                reader.readList(item -> StoredRevocation.fromRevocation(Revocation.readFrom(item), item.readString())),
                reader.readList(ShardCursor::readFrom),
                reader.readList(LogPage::readFrom),
                reader.hasRemaining() ? reader.readVarint() : sequence - 1);
    }

    /** Returns whether it has a deletion, hold, freeze or revocation, or skips entries that may have one. */
    public boolean hasLaterChanges() {
        List<LogRecord> records = new ArrayList<>();
        pages.forEach(page -> LaterChanges.visitRecords(page, 0, records::add));
        return !records.isEmpty()
                || !revocations.isEmpty()
                || cursors.stream().anyMatch(cursor -> cursor.startSequence() == sequence);
    }

    /** Returns the {@link #previousChangeSequence} of the next segment. */
    public long findLastChangeSequence() {
        return hasLaterChanges() ? sequence : previousChangeSequence;
    }

    public void writeSegment(ObjectStore store, UUID objectId) throws IOException {
        int expectedBytes = 64 * (1 + cursors.size())
                + pages.stream().mapToInt(page -> page.entries().length).sum();
        ObjectCodec.writeObject(
                store,
                createKeyPrefix(sequence) + objectId + ".zst",
                expectedBytes,
                writer -> writer.writeVarint(sequence)
                        .writeVarint(timeMillis)
                        .writeVarint(featureLevel)
                        .writeList(revocations, (target, stored) -> {
                            stored.toRevocation().writeTo(target);
                            target.writeString(stored.requester());
                        })
                        .writeList(cursors, ShardCursor::write)
                        .writeList(pages, (target, page) -> page.writeTo(target))
                        .writeVarint(previousChangeSequence));
    }
}
