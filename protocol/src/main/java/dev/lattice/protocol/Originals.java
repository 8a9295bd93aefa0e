package dev.lattice.protocol;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.OutlineCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The originals that one edit carries from its gateway to the log.
 *
 * @param encoded concatenated {@link Original}s, not yet validated. Those after a separator are provisional, and one after two separators is timely
 * @param readableVersions those of the edit's user
 */
public record Originals(byte[] encoded, ReadableVersions readableVersions) {
    public static final Originals NONE = new Originals(new byte[0], ReadableVersions.NONE);

    /** No original starts with this byte, because its {@code baseSeq} is positive. */
    private static final int SEPARATOR = 0;

    private static final byte[] ANNOUNCEMENT = new Original(1, 0, List.of()).toBytes();

    /** Follows the original of a client that does not repair line formats. An owner of 0.3.0 ignores it, because it has no edits. */
    private static final byte[] LINE_FORMAT_REQUEST = new Original(1, 1, List.of()).toBytes();

    /** Returns {@code original} with the request to check its line formats, or alone if both would exceed the limit. */
    public static byte[] appendLineFormatRequest(byte[] original) {
        return original.length + LINE_FORMAT_REQUEST.length > Limits.MAX_ORIGINALS_BYTES
                ? original
                : new ByteWriter()
                        .writeRaw(original)
                        .writeRaw(LINE_FORMAT_REQUEST)
                        .toByteArray();
    }

    /** Returns {@code encoded} followed by {@code provisional}, or alone if both would exceed the limit. */
    public static byte[] appendProvisional(byte[] encoded, byte[] provisional) {
        return provisional.length == 0 || encoded.length + provisional.length >= Limits.MAX_ORIGINALS_BYTES
                ? encoded
                : new ByteWriter()
                        .writeRaw(encoded)
                        .writeByte(SEPARATOR)
                        .writeRaw(provisional)
                        .toByteArray();
    }

    /** Returns the original of an edit that its sender has not transformed. Only its format changes can exceed the limit, and are then omitted. */
    public static byte[] encodeEdit(long clientSeq, long baseSeq, Delta delta) {
        byte[] encoded = encodeOriginal(clientSeq, baseSeq, delta);
        if (encoded.length > Limits.MAX_ORIGINALS_BYTES) {
            return encodeOriginal(clientSeq, baseSeq, OutlineCodec.removeFormatChanges(delta));
        }
        return appendLineFormatRequest(encoded);
    }

    private static byte[] encodeOriginal(long clientSeq, long baseSeq, Delta delta) {
        return new Original(baseSeq, clientSeq, List.of(Original.Edit.fromDelta(false, delta))).toBytes();
    }

    /** Reads the last field of a message. */
    public static Originals readAppended(ByteReader fields) {
        return fields.hasRemaining() ? new Originals(fields.readBytes(), ReadableVersions.readFrom(fields)) : NONE;
    }

    public Originals withProvisional(Original original) {
        return new Originals(appendProvisional(encoded, original.toBytes()), readableVersions);
    }

    /** Adds the original of an edit that was not late, in which only shared words are checked. It must be the last. */
    public Originals withTimely(Original original) {
        byte[] timely = new ByteWriter()
                .writeByte(SEPARATOR)
                .writeRaw(original.toBytes())
                .toByteArray();
        return new Originals(appendProvisional(encoded, timely), readableVersions);
    }

    /** Returns these originals without an announcement, which asked an owner of release 0.4.0 to wait for a mark. */
    public Originals removeAnnouncement() {
        int length = ANNOUNCEMENT.length;
        return encoded.length >= length && Arrays.equals(encoded, 0, length, ANNOUNCEMENT, 0, length)
                ? new Originals(Arrays.copyOfRange(encoded, length, encoded.length), readableVersions)
                : this;
    }

    /** Returns the originals of every kind that have edits, up to the first that is malformed or exceeds a limit. */
    public List<Original> decodeOriginals() {
        List<Original> originals = new ArrayList<>();
        var reader = new ByteReader(encoded);
        try {
            for (int editCount = 0; reader.hasRemaining() && editCount < Original.MAX_EDIT_COUNT; ) {
                if (encoded[reader.getPosition()] == SEPARATOR) {
                    reader.skipBytes(1);
                    continue;
                }
                Original original = Original.readFrom(reader);
                editCount += original.edits().size();
                if (!original.edits().isEmpty()) {
                    originals.add(original);
                }
            }
        } catch (MalformedDataException exception) {
            return originals;
        }
        return originals;
    }

    public boolean isEmpty() {
        return encoded.length == 0;
    }

    /** Writes even empty originals, so that another field can follow. */
    public ByteWriter writeField(ByteWriter writer) {
        return readableVersions.writeTo(writer.writeBytes(encoded));
    }

    /** Writes nothing if there are none, which costs a keystroke no byte. */
    public ByteWriter writeAppended(ByteWriter writer) {
        return isEmpty() ? writer : writeForOwner(writer);
    }

    /** Like {@link #writeAppended}, but also writes {@code readableVersions} alone, for the owner's provisional original. */
    public ByteWriter writeForOwner(ByteWriter writer) {
        return isEmpty() && readableVersions.equals(ReadableVersions.NONE) ? writer : writeField(writer);
    }
}
