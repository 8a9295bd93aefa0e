package dev.lattice.conflict;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Copies that lack a concurrent change of their original. That is no fault while both exist. Once the original is deleted, the copy is
 * moved text that has lost the change. The {@code seq} of a dispute is the change's entry, and links the two maps.
 */
final class StaleCopies {
    /** The characters of the originals beside each change. */
    final IdMap<Dispute> originals;

    /** The characters of the copies that each change would have touched. */
    final IdMap<Dispute> copies;

    private final Window window;

    StaleCopies(Window window) {
        this.window = window;
        originals = new IdMap<>(window.work);
        copies = new IdMap<>(window.work);
    }

    boolean isEmpty() {
        return originals.getRunCount() == 0;
    }

    /** Records the copies that the author of {@code hunk} had not seen, and returns whether there are any. */
    boolean addChange(Hunk hunk, IdMap<Long> copyOffsets, Disputes disputes) {
        if (copyOffsets.getRunCount() == 0) {
            return false;
        }
        boolean[] isStale = {false};
        IdList touched = hunk.neighbors.concat(hunk.removed).concat(hunk.formatted);
        copyOffsets.visitRuns(touched, (startId, endId, offset) -> {
            Edit paste = offset == null ? null : window.findEdit(Window.getOriginSeq(startId + offset));
            if (offset == null
                    || paste == null
                    || paste.seq <= hunk.action.seenSeq()
                    || paste.client == hunk.getEdit().client) {
                return;
            }
            List<Party> parties = Party.mergeParties(
                    List.of(Party.fromUser(hunk.getEdit().client.user())),
                    List.of(Party.fromUser(paste.client.user())));
            long seq = window.getHeadSeq();
            var link = new Dispute(seq, seq, 0, Dispute.LOST_CHANGE, false, parties);
            int length = (int) (endId - startId);
            IdList original = window.selectPresent(IdList.fromRun(startId, length));
            originals.updateRuns(original, (start, end, old) -> old == null ? link : old);
            copies.updateRuns(
                    disputes.listCopyChain(startId, endId, offset), (start, end, old) -> old == null ? link : old);
            isStale[0] = true;
        });
        return isStale[0];
    }

    /** Disputes the copies of each original that has lost its last character, one of {@code removed}. */
    void disputeOrphans(IdList removed, Disputes disputes) {
        Set<Long> changeSeqs = new HashSet<>();
        originals.updateRuns(isEmpty() ? IdList.EMPTY : removed, (startId, endId, link) -> {
            if (link != null) {
                changeSeqs.add(link.seq());
            }
            return null;
        });
        if (changeSeqs.isEmpty()) {
            return;
        }
        originals.visitAll((startId, endId, link) -> changeSeqs.remove(link == null ? 0 : link.seq()));
        var orphans = new IdList.Builder();
        copies.visitAll((startId, endId, link) -> {
            if (link != null && changeSeqs.contains(link.seq())) {
                orphans.addRun(startId, endId);
                disputes.addDispute(
                        IdList.fromRun(startId, (int) (endId - startId)), link.faults(), false, link.parties());
            }
        });
        copies.updateRuns(orphans.build(), (startId, endId, link) -> null);
    }
}
