package dev.lattice.conflict;

import static dev.lattice.conflict.Dispute.LOST_CHANGE;

import dev.lattice.conflict.Touches.Collision;
import dev.lattice.conflict.Touches.Collisions;
import dev.lattice.protocol.Declaration.Source;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Links text with the characters that it may repeat under other IDs: a chosen wording, or a paste that is logged before its source. If one hunk
 * inserts either, and a concurrent one deletes or formats the other, the inserted text is disputed, in any order of the log.
 */
final class IdLinks {
    /** A character's links, newest first. Entry {@code seq} has linked it with {@code ids}. */
    private record Link(IdList ids, long seq, @Nullable Link older) {}

    /** {@code ids} repeat the inserted text of an edit from {@code offset}. */
    private record EarlyPaste(IdList ids, int offset) {}

    private record EditKey(Client client, long clientSeq) {}

    private final Map<EditKey, List<EarlyPaste>> earlyPastesBySource = new HashMap<>();
    private final Window window;
    private final Disputes disputes;
    private final Touches touches;
    private final IdMap<Link> newestLinks;

    IdLinks(Window window, Disputes disputes, Touches touches) {
        this.window = window;
        this.disputes = disputes;
        this.touches = touches;
        newestLinks = new IdMap<>(window.work);
    }

    void addLink(IdList copies, IdList originals) {
        newestLinks.updateRuns(copies, (startId, endId, older) -> new Link(originals, window.getHeadSeq(), older));
        newestLinks.updateRuns(originals, (startId, endId, older) -> new Link(copies, window.getHeadSeq(), older));
    }

    /** Records the {@code unloggedSources} of the head entry, {@code edit}, and links its text with the earlier pastes of it. */
    void addEdit(Edit edit, List<Source> unloggedSources) {
        for (Source source : unloggedSources) {
            var address = source.address();
            var key = new EditKey(new Client(edit.client.user(), address.clientId()), address.clientSeq());
            IdList ids = IdList.fromRun(Window.createId(edit.seq, source.insertOffset()), address.length());
            earlyPastesBySource
                    .computeIfAbsent(key, unused -> new ArrayList<>())
                    .add(new EarlyPaste(ids, address.index()));
        }
        List<EarlyPaste> pastes = earlyPastesBySource.isEmpty()
                ? null
                : earlyPastesBySource.remove(new EditKey(edit.client, edit.clientSeq));
        for (EarlyPaste paste : pastes == null ? List.<EarlyPaste>of() : pastes) {
            if (!window.isOverBudget()) {
                window.work.addUnits(1 + edit.inserted.getRunCount() / 16);
                addLink(paste.ids, edit.inserted.slice(paste.offset, paste.offset + paste.ids.getLength()));
            }
        }
    }

    /** Returns whether {@code action} deletes or formats a linked character. */
    boolean changesLinkedText(Action action) {
        return newestLinks.getRunCount() > 0
                && newestLinks.hasValue(action.removed().concat(action.formatted()), link -> true);
    }

    /** Adds the disputes between {@code hunk} and the concurrent hunks at the text that is linked with its own. */
    void checkHunk(Hunk hunk) {
        if (newestLinks.getRunCount() == 0 || hunk.getEdit().isRepair()) {
            return;
        }
        long seenSeq = hunk.action.seenSeq();
        for (IdList linked : listLinked(hunk.inserted, Math.min(seenSeq, hunk.getEdit().sourceSeq))) {
            Collisions found = touches.findCollisions(hunk, linked);
            for (Collision collision : found.collisions()) {
                if (collision.shared().overlaps(collision.rival().listChanged())) {
                    addDispute(hunk, collision.rival());
                }
            }
            if (!found.isComplete()) {
                addDispute(hunk, hunk);
            }
        }
        for (IdList linked : listLinked(hunk.listChanged(), 0)) {
            Collisions found = touches.findCollisions(hunk, linked);
            if (!found.isComplete()) {
                disputes.addDispute(linked, LOST_CHANGE, false, List.of(hunk.toParty()));
            }
            for (Collision collision : found.collisions()) {
                Hunk rival = collision.rival();
                if (collision.shared().overlaps(rival.inserted)
                        && listLinked(hunk.listChanged(), Math.min(seenSeq, rival.getEdit().sourceSeq))
                                .contains(linked)) {
                    addDispute(rival, hunk);
                }
            }
        }
    }

    /**
     * Returns what the entries after {@code seq} have linked with {@code ids}. A window need not have an earlier entry, and the result must not
     * depend on that.
     */
    private Set<IdList> listLinked(IdList ids, long seq) {
        Set<IdList> linked = new LinkedHashSet<>();
        newestLinks.visitRuns(ids, (startId, endId, newest) -> {
            for (Link link = newest; link != null && link.seq > seq; link = link.older) {
                window.work.addUnits(1 + link.ids.getRunCount());
                linked.add(link.ids);
            }
        });
        return linked;
    }

    private void addDispute(Hunk insertion, Hunk change) {
        if (!change.getEdit().isRepair()) {
            disputes.addDispute(insertion.inserted, LOST_CHANGE, false, List.of(insertion.toParty(), change.toParty()));
        }
    }
}
