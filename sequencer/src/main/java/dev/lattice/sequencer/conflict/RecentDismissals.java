package dev.lattice.sequencer.conflict;

import dev.lattice.store.DocumentReader;
import dev.lattice.store.StoredMark;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The last conflicts that were dismissed while checks were pending. A client reports a collision before a waiting check does,
 * whose mark must not open it again. One thread at a time may use it, and its methods block.
 */
final class RecentDismissals {
    /** Bounds both the dismissals and the marks of one round that are compared. Beyond it, a conflict opens again. */
    private static final int MAX_MARK_COUNT = 16;

    private final ArrayDeque<StoredMark> dismissedMarks = new ArrayDeque<>();

    /** Call it before the marks of {@code dismissedIds} are removed in version {@code seq}. */
    void addDismissals(DocumentReader reader, List<Long> dismissedIds, long seq) {
        List<Long> ids = dismissedIds.subList(0, Math.min(dismissedIds.size(), MAX_MARK_COUNT));
        if (ids.isEmpty()) {
            return;
        }
        reader.getConflicts().visitMarks(stored -> {
            if (ids.contains(stored.conflict().id())) {
                dismissedMarks.add(MarkTable.advanceMark(reader, stored, seq));
            }
            return true;
        });
        while (dismissedMarks.size() > MAX_MARK_COUNT) {
            dismissedMarks.remove();
        }
    }

    /** Returns those of {@code checkedMarks} that a dismissal would have ended if their checks had finished before it. */
    List<StoredMark> listDismissedMarks(DocumentReader reader, List<StoredMark> checkedMarks) {
        return checkedMarks.stream()
                .limit(MAX_MARK_COUNT)
                .filter(checked -> dismissedMarks.stream().anyMatch(dismissed -> isPartOf(reader, checked, dismissed)))
                .toList();
    }

    private static boolean isPartOf(DocumentReader reader, StoredMark checked, StoredMark dismissed) {
        String checkedText = checked.text();
        String dismissedText = dismissed.text();
        if (!dismissed.isOpen()
                || checkedText == null
                || !checkedText.equals(dismissedText)
                || checked.conflict().seq() > dismissed.getDetails().history().firstSeq()) {
            return false;
        }
        var mark = new Mark(
                MarkTable.advanceMark(reader, checked, dismissed.conflict().seq()));
        var host = new Mark(dismissed);
        host.recordJoin(mark);
        return mark.isOpen && host.contains(mark) && host.unseenId == 0;
    }
}
