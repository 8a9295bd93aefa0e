package dev.lattice.gateway.stream;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Decides whether a viewer without the history permission may receive the entries that it has missed. Its token proves
 * access only from its issue time, so earlier entries must show nothing that was gone by then.
 */
final class ViewerAccess {
    /** The time in which the clients of a lost gateway are back, by promise 4. */
    static final long RECOVERY_MILLIS = 10_000;

    private ViewerAccess() {}

    /** An editor is not restricted: it needs every entry to transform its unsaved edits. */
    static boolean isRestricted(Grant grant) {
        return grant.role() == Role.VIEWER && !grant.canReadHistory();
    }

    /** Returns whether {@code grant} covers {@code page}, which starts the missed entries, and all later entries. */
    static boolean permitsEntries(Grant grant, EntryCache.Page page, long headSeq, long nowMillis) {
        long startMillis = Math.max(
                grant.notBeforeMillis(),
                grant.issuedAtMillis() == 0 ? nowMillis - RECOVERY_MILLIS : grant.issuedAtMillis());
        boolean hasRemoval = false;
        for (var reader = new ByteReader(page.message()); reader.hasRemaining(); ) {
            for (byte[] encoded : readEntries(reader)) {
                Entry entry = Entry.readFrom(new ByteReader(encoded));
                // The author was an editor at this point, and must learn which of its edits were saved.
                if (entry.user().equals(grant.user()) || (!hasRemoval && entry.timeMillis() >= startMillis)) {
                    return true;
                }
                hasRemoval = hasRemoval || removesContent(DeltaCodec.decode(entry.delta()));
            }
        }
        return !hasRemoval && page.lastSeq() == headSeq;
    }

    static long readFirstTimeMillis(EntryCache.Page page) {
        byte[] first = readEntries(new ByteReader(page.message())).get(0);
        return Entry.readFrom(new ByteReader(first)).timeMillis();
    }

    private static List<byte[]> readEntries(ByteReader message) {
        return ((ServerMessage.Edits) Objects.requireNonNull(ServerMessage.readFrom(message))).entries();
    }

    /** A format counts, because it can replace the target of a link. */
    private static boolean removesContent(Delta delta) {
        return IntStream.range(0, delta.getComponentCount())
                .mapToObj(delta::getComponent)
                .anyMatch(ViewerAccess::removesContent);
    }

    private static boolean removesContent(Component component) {
        return component.isDelete()
                || (component.isRetain() && !component.attributes().isEmpty());
    }
}
