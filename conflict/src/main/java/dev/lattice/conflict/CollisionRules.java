package dev.lattice.conflict;

import dev.lattice.conflict.Dispute.Kind;
import dev.lattice.conflict.Touches.Collision;
import java.util.ArrayList;
import java.util.List;

/** Decides what the collisions of a hunk dispute. */
final class CollisionRules {
    /** A user who has missed an entry for longer is offline, and cannot adapt to it while typing. */
    private static final long MAX_DISPLAY_DELAY_MILLIS = 2000;

    /** The UTF-16 code units of one key. */
    private static final int MAX_KEY_LENGTH = 2;

    private final Window window;
    private final Disputes disputes;

    CollisionRules(Window window, Disputes disputes) {
        this.window = window;
        this.disputes = disputes;
    }

    void addDisputes(Hunk hunk, List<Collision> collisions) {
        Party party = hunk.toParty();
        List<Party> ownSideParties = List.of(party);
        Kind ownSideKind = null;
        for (Collision collision : collisions) {
            Hunk rival = collision.rival();
            IdList shared = collision.shared();
            List<Party> parties = List.of(party, rival.toParty());
            window.work.addUnits(10);
            IdList changed = selectChanged(shared, hunk);
            IdList lost = selectChanged(changed, rival);
            List<IdList> disputed = new ArrayList<>(3);
            if (isNested(hunk, rival)) {
                disputed.add(lost.intersect(hunk.action.removed()).concat(lost.intersect(rival.action.removed())));
                disputes.addDispute(disputed.get(0), Kind.LOSS, false, parties);
            } else {
                Kind kind = classifyCollision(hunk, rival, shared, lost);
                IdList separators = shared.intersect(hunk.separators).intersect(rival.separators);
                boolean isHidden = Touches.isHiddenFrom(rival, hunk.action);
                disputes.addDispute(shared.subtract(separators), kind, false, parties);
                disputes.addDispute(separators, kind, true, parties);
                disputed.add(shared);
                if (!shared.subtract(hunk.inserted).isEmpty()) {
                    ownSideKind = ownSideKind == null ? kind : kind.selectStronger(ownSideKind);
                    ownSideParties = Party.mergeParties(ownSideParties, parties);
                    disputed.add(hunk.inserted.slice(0, 1).concat(hunk.neighbors));
                }
                if (!shared.subtract(rival.inserted).isEmpty()) {
                    disputeSide(rival, isHidden, kind, parties);
                    disputed.add(rival.inserted.slice(0, 1).concat(isHidden ? rival.ends : rival.neighbors));
                }
            }
            if ((mayBeMove(hunk) || mayBeMove(rival))
                    && disputed.stream()
                            .allMatch(ids -> window.selectPresent(ids).isEmpty())) {
                disputed.forEach(ids -> disputeSuccessors(ids, parties));
            }
        }
        if (ownSideKind != null) {
            disputeSide(hunk, false, ownSideKind, ownSideParties);
        }
    }

    /** Marks a hunk whose collisions are unknown. */
    void disputeHunk(Hunk hunk) {
        List<Party> parties = List.of(Party.fromUser(hunk.getEdit().client.user()));
        disputeSide(hunk, false, Kind.LOSS, parties);
        disputes.addDispute(hunk.formatted, Kind.LOSS, false, parties);
        if (hunk.inserted.isEmpty() && hunk.neighbors.isEmpty()) {
            disputeSuccessors(hunk.removed, parties);
        }
    }

    private void disputeSide(Hunk hunk, boolean isHidden, Kind kind, List<Party> parties) {
        IdList neighbors = isHidden ? hunk.ends.intersect(window.selectPresent(hunk.neighbors)) : hunk.neighbors;
        disputes.addDispute(hunk.inserted, kind, false, parties);
        disputes.addDispute(neighbors.subtract(hunk.separators), kind, false, parties);
        disputes.addDispute(neighbors.intersect(hunk.separators), kind, true, parties);
    }

    /** Disputes the next present character after each of {@code ids} that is deleted. */
    void disputeSuccessors(IdList ids, List<Party> parties) {
        var successors = new IdList.Builder();
        window.removals.visitRuns(ids, (startId, endId, first) -> {
            long id = startId;
            for (Removal removal = first; removal != null && removal.isAbsent(); removal = window.removals.get(id)) {
                window.work.addUnits(1);
                id = removal.successorId();
            }
            successors.addRun(id, id + 1);
        });
        disputes.addDispute(successors.build(), Kind.LOSS, false, parties);
    }

    private static IdList selectChanged(IdList ids, Hunk hunk) {
        return ids.intersect(hunk.removed).concat(ids.intersect(hunk.formatted));
    }

    /** Returns whether neither inserts, and one removes nothing that the other's edit keeps. */
    private static boolean isNested(Hunk hunk, Hunk rival) {
        return hunk.inserted.isEmpty()
                && rival.inserted.isEmpty()
                && (rival.action.removed().containsAll(hunk.removed)
                        || hunk.action.removed().containsAll(rival.removed));
    }

    private static boolean mayBeMove(Hunk hunk) {
        return hunk.action.isOpaque() && !hunk.removed.isEmpty();
    }

    private Kind classifyCollision(Hunk hunk, Hunk rival, IdList shared, IdList lost) {
        return Kind.LOSS;
    }
}
