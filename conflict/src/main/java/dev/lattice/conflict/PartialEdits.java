package dev.lattice.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Original;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The entries whose logged form may lack a deletion or a format that their author made, and which name it in a version before the
 * {@link Window}. The {@link Touches} do not have that part. See journal/bugs/overridden-change-before-window.md.
 */
final class PartialEdits {
    private final long baseSeq;

    /** For each entry, the version that it needs. The values ascend too, so the first entry of a tail has its minimum. */
    private final NavigableMap<Long, Long> requiredSeqs = new TreeMap<>();

    PartialEdits(long baseSeq) {
        this.baseSeq = baseSeq;
    }

    /**
     * Records {@code logged}, which is the head, if it is partial.
     *
     * @param pendingScreenSeq the result of {@link MissingScreens#findRequiredSeq}
     */
    void addEdit(LoggedEdit logged, Declaration declaration, long pendingScreenSeq) {
        long screenSeq = Math.min(declaration.screenSeq(), pendingScreenSeq);
        long requiredSeq = screenSeq < baseSeq && mayLackChange(logged.delta(), declaration) ? screenSeq : baseSeq;
        for (Address address : declaration.references().lostRemovals()) {
            requiredSeq = Math.min(requiredSeq, address.seq());
        }
        for (Address address : declaration.references().lostFormats()) {
            requiredSeq = Math.min(requiredSeq, address.seq());
        }
        for (Original original : logged.originals()) {
            requiredSeq = Math.min(requiredSeq, original.baseSeq());
        }
        if (requiredSeq < baseSeq) {
            while (!requiredSeqs.isEmpty() && requiredSeqs.lastEntry().getValue() >= requiredSeq) {
                requiredSeqs.pollLastEntry();
            }
            requiredSeqs.put(logged.seq(), requiredSeq);
        }
    }

    /** A format can lose one of its attributes and keep its length. */
    private static boolean mayLackChange(Delta delta, Declaration declaration) {
        byte[] encoded = declaration.outline();
        Delta outline = encoded == null ? null : ActionReader.decodeOutline(encoded, delta.getInsertedLength());
        return outline != null
                && (outline.getLengthChange() != delta.getLengthChange() || outline.getFormattedLength() > 0);
    }

    /** Returns the oldest version that a partial entry after {@code afterSeq} needs, or {@link Long#MAX_VALUE} if there is none. */
    long findRequiredSeq(long afterSeq) {
        Map.Entry<Long, Long> first = requiredSeqs.higherEntry(afterSeq);
        return first == null ? Long.MAX_VALUE : first.getValue();
    }

    boolean hasEditAfter(long afterSeq) {
        return requiredSeqs.higherKey(afterSeq) != null;
    }
}
