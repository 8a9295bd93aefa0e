package dev.lattice.protocol;

import dev.lattice.ot.Component;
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

    /** Returns whether a client or a gateway with {@code maxFeatureLevel} sends announcements. It does so from level 3. */
    public static boolean isSupportedBy(int maxFeatureLevel) {
        return Feature.PROVISIONAL_ORIGINALS.isEnabledAt(maxFeatureLevel);
    }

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
     * Returns whether an edit of the SDK of 0.3.0 may contain an undo that it marks. That is one which inserts text, or deletes
     * on both sides of another user's text. The insert of an undo is never a continuation, but its deletions can be composed
     * into one. {@code encodedDelta} need not be valid.
     */
    public static boolean mayContainUndo(byte[] encodedDelta, boolean continuation) {
        if (encodedDelta.length > Limits.MAX_SMALL_EDIT_BYTES) {
            return true;
        }
        try {
            Delta delta = DeltaCodec.decode(encodedDelta);
            if (delta.getInsertedLength() > 0) {
                return !continuation || delta.getLengthChange() < delta.getInsertedLength();
            }
            return delta.getComponents().stream().filter(Component::isDelete).count() > 1;
        } catch (InvalidDeltaException exception) {
            return false;
        }
    }
}
