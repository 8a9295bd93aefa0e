package dev.lattice.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry, and what was logged beside it.
 *
 * @param declaration a result of {@link Declaration#toLogged}. Null means that the author saw every earlier entry, and cannot
 *     declare sources
 * @param originals they declare this edit and earlier ones of its user again, for a client below feature level 5
 * @param readableVersions those of the reporter of {@code originals}
 */
public record LoggedEdit(
        long seq,
        String user,
        String clientId,
        long clientSeq,
        long timeMillis,
        Delta delta,
        @Nullable Declaration declaration,
        List<Original> originals,
        ReadableVersions readableVersions) {

    public static LoggedEdit fromEntry(long seq, Entry entry, @Nullable Declaration declaration) {
        return new LoggedEdit(
                seq,
                entry.user(),
                entry.clientId(),
                entry.clientSeq(),
                entry.timeMillis(),
                DeltaCodec.decode(entry.delta()),
                declaration,
                List.of(),
                ReadableVersions.NONE);
    }

    /**
     * Returns the heap that the entry takes in a window, apart from its touches. Deleted text counts, because a {@link
     * Removal} keeps a copy, and formatted text, because it makes the content differ from the window's base.
     */
    long estimateWindowBytes() {
        long deletedLength = (long) delta.getInsertedLength() - delta.getLengthChange();
        // A keystroke has two components, and a replacement three.
        return 1200
                + 250L * Math.max(0, delta.getComponentCount() - 3)
                + 4L * delta.getInsertedLength()
                + 2 * delta.getFormatBytes()
                + 2 * (deletedLength + delta.getFormattedLength());
    }

    public LoggedEdit withOriginals(List<Original> newOriginals, ReadableVersions versions) {
        return new LoggedEdit(seq, user, clientId, clientSeq, timeMillis, delta, declaration, newOriginals, versions);
    }
}
