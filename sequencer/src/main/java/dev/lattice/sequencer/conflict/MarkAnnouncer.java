package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.OpenConflict;
import dev.lattice.protocol.MarkChanges;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.SequencerMetrics;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Tells one document's subscribers which conflicts have changed, at most five times a second. */
final class MarkAnnouncer {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final DocumentLog document;
    private final SequencerMetrics metrics;

    /** Includes the conflicts that have changed back, because a client may have listed them in between. */
    private final Set<Long> changedIds = new LinkedHashSet<>();

    private Map<Long, List<String>> announcedUsersById = Map.of();
    private long nextAnnouncementNanos = Long.MIN_VALUE;

    MarkAnnouncer(DocumentLog document, SequencerMetrics metrics) {
        this.document = document;
        this.metrics = metrics;
    }

    void addChanges(Set<Long> conflictIds) {
        changedIds.addAll(conflictIds);
    }

    boolean hasChanges() {
        return !changedIds.isEmpty();
    }

    /** {@code conflicts} are all of version {@code seq}. The changes are kept if the last announcement is too recent. */
    void announceChanges(long seq, List<OpenConflict> conflicts, long nowNanos) {
        if (changedIds.isEmpty() || nowNanos < nextAnnouncementNanos) {
            return;
        }
        nextAnnouncementNanos = nowNanos + INTERVAL_NANOS;
        Set<String> users = new LinkedHashSet<>();
        changedIds.forEach(id -> users.addAll(announcedUsersById.getOrDefault(id, List.of())));
        List<MarkChanges.Mark> marks = new ArrayList<>();
        long oldestEditSeq = Long.MAX_VALUE;
        for (OpenConflict conflict : conflicts) {
            if (changedIds.remove(conflict.id())) {
                users.addAll(conflict.users());
                for (long editSeq : conflict.editSeqsByUser().values()) {
                    oldestEditSeq = Math.min(oldestEditSeq, editSeq);
                }
                marks.add(new MarkChanges.Mark(
                        Long.toString(conflict.id()),
                        conflict.start(),
                        conflict.end(),
                        conflict.users(),
                        !conflict.wordings().isEmpty()));
                metrics.recordNewConflicts(announcedUsersById.containsKey(conflict.id()) ? 0 : 1);
            }
        }
        List<String> removedIds = changedIds.stream().map(String::valueOf).toList();
        changedIds.clear();
        announcedUsersById = conflicts.stream()
                .collect(Collectors.toMap(OpenConflict::id, OpenConflict::users, (first, second) -> first));
        document.announceConflicts(List.copyOf(users), new MarkChanges(seq, marks, removedIds), oldestEditSeq);
    }

    /** Tells the subscribers that changes may be missing. */
    void announceLoss() {
        changedIds.clear();
        document.announceConflicts(List.of(), null, 0);
    }
}
