package dev.lattice.protocol;

import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.Arrays;
import java.util.List;

/** A prefix of an edit's {@link Originals}, which says that its client may still send an original or a mark for it. */
public final class Announcement {
    /** An original without edits. */
    private static final byte[] PREFIX = new Original(1, 0, List.of()).toBytes();

    private Announcement() {}

    public static Originals addTo(Originals originals) {
        return new Originals(
                new ByteWriter().writeRaw(PREFIX).writeRaw(originals.encoded()).toByteArray(),
                originals.firstReadableSeq());
    }

    public static boolean isPrefixOf(Originals originals) {
        byte[] encoded = originals.encoded();
        return encoded.length >= PREFIX.length && Arrays.equals(encoded, 0, PREFIX.length, PREFIX, 0, PREFIX.length);
    }

    public static Originals removeFrom(Originals originals) {
        byte[] encoded = originals.encoded();
        return isPrefixOf(originals)
                ? new Originals(
                        Arrays.copyOfRange(encoded, PREFIX.length, encoded.length), originals.firstReadableSeq())
                : originals;
    }

    /**
     * Returns whether an edit of a client that sends no announcements may contain an undo. The insert of an undo is never a
     * continuation, but its deletion can be composed into one. {@code encodedDelta} need not be valid.
     */
    public static boolean mayContainUndo(byte[] encodedDelta, boolean continuation) {
        if (!continuation || encodedDelta.length > Limits.MAX_SMALL_EDIT_BYTES) {
            return true;
        }
        try {
            Delta delta = DeltaCodec.decode(encodedDelta);
            return delta.getLengthChange() < delta.getInsertedLength();
        } catch (InvalidDeltaException exception) {
            return false;
        }
    }
}
