package dev.lattice.conflict;

import dev.lattice.conflict.ConflictDetector.Repair;
import dev.lattice.conflict.Identities.Repetition;
import dev.lattice.conflict.Touches.Collision;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds text that two users have restored or chosen at one position, and the edit that leaves it once. */
final class Repairs {
    /** {@code redundant} repeats {@code kept}. Both were present in version {@code seq}. */
    record Duplicate(long seq, IdList kept, IdList redundant) {}

    private final Window window;
    private final Deque<Duplicate> duplicates = new ArrayDeque<>();

    Repairs(Window window) {
        this.window = window;
    }

    /** Returns whether a duplicate still needs its repair. */
    boolean hasDuplicates() {
        while (!duplicates.isEmpty() && !needsRepair(duplicates.getFirst())) {
            duplicates.removeFirst();
        }
        return !duplicates.isEmpty();
    }

    /** Returns the duplicate that {@code hunk} of the head entry has made, if any, and queues its repair. */
    @Nullable
    Duplicate findDuplicate(Hunk hunk, List<Repetition> repetitions, List<Collision> collisions) {
        Duplicate duplicate = repetitions.isEmpty() ? findChosen(hunk, collisions) : findRestored(hunk, repetitions);
        if (duplicate != null) {
            duplicates.add(duplicate);
            hunk.getEdit().hasDuplicate = true;
        }
        return duplicate;
    }

    /** Returns the duplicate if {@code hunk} restores text that is present beside it, or in an insert beside it. */
    private @Nullable Duplicate findRestored(Hunk hunk, List<Repetition> repetitions) {
        var originals = new IdList.Builder();
        repetitions.forEach(repetition -> originals.addAll(repetition.getOriginal()));
        IdList original = originals.build();
        Edit edit = hunk.getEdit();
        if (original.getLength() < hunk.inserted.getLength()) {
            return adjoinsText(hunk, original) ? new Duplicate(edit.seq, hunk.inserted, original) : null;
        }
        Hunk other = window.findInsertion(original.getFirstId());
        boolean isAdjacent = adjoinsText(hunk, original)
                || (other != null && other.inserted.containsAll(original) && adjoinsText(hunk, other.inserted));
        return isAdjacent ? new Duplicate(edit.seq, original, hunk.inserted) : null;
    }

    /** Returns the duplicate if a rival has replaced the text that {@code hunk} replaces, by the same content beside it. */
    private @Nullable Duplicate findChosen(Hunk hunk, List<Collision> collisions) {
        int length = hunk.inserted.getLength();
        for (Collision collision : length == 0 ? List.<Collision>of() : collisions) {
            Hunk rival = collision.rival();
            boolean isChoice = !hunk.removed.isEmpty()
                    || (hunk.getEdit().conflictId > 0 && hunk.getEdit().conflictId == rival.getEdit().conflictId);
            if (!isChoice || rival.inserted.getLength() != length || !rival.removed.equals(hunk.removed)) {
                continue;
            }
            for (int index : new int[] {hunk.loggedIndex - length, hunk.loggedIndex + length}) {
                if (window.getHead().slice(index, index + length).equals(rival.inserted)
                        && window.content
                                .getSlice(index, index + length)
                                .equals(window.content.getSlice(hunk.loggedIndex, hunk.loggedIndex + length))) {
                    return new Duplicate(hunk.getEdit().seq, rival.inserted, hunk.inserted);
                }
            }
        }
        return null;
    }

    private boolean adjoinsText(Hunk hunk, IdList text) {
        int end = hunk.loggedIndex + hunk.inserted.getLength();
        IdRope head = window.getHead();
        return head.slice(hunk.loggedIndex - text.getLength(), hunk.loggedIndex).equals(text)
                || head.slice(end, end + text.getLength()).equals(text);
    }

    /** Returns the first entry after {@code afterSeq} with a duplicate that needs a repair, or {@code Long.MAX_VALUE}. */
    long findDuplicateSeq(long afterSeq) {
        return duplicates.stream()
                .filter(duplicate -> duplicate.seq > afterSeq && needsRepair(duplicate))
                .mapToLong(Duplicate::seq)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns the deletion of the duplicates of entry {@code seq}, which is a result of {@link #findDuplicateSeq}. */
    Repair createRepair(long seq) {
        var redundant = new IdList.Builder();
        duplicates.stream()
                .filter(duplicate -> duplicate.seq == seq && needsRepair(duplicate))
                .forEach(duplicate -> redundant.addAll(duplicate.redundant));
        return new Repair(window.getEdit(seq).client.user(), createDeletion(redundant.build()));
    }

    /** Returns whether no later entry has deleted text in either copy. */
    private boolean needsRepair(Duplicate duplicate) {
        return !duplicate.redundant.isEmpty()
                && !window.removals.hasValue(
                        duplicate.kept.concat(duplicate.redundant), removal -> removal.seq() > duplicate.seq);
    }

    private Delta createDeletion(IdList ids) {
        var members = new IdMap<Boolean>(window.work);
        members.updateRuns(ids, (startId, endId, old) -> true);
        DeltaBuilder delta = Delta.builder();
        members.visitRuns(window.getHead().slice(0, Integer.MAX_VALUE), (startId, endId, isMember) -> {
            if (isMember == null) {
                delta.retain((int) (endId - startId));
            } else {
                delta.delete((int) (endId - startId));
            }
        });
        return delta.build();
    }
}
