package dev.lattice.conflict;

import dev.lattice.conflict.ConflictDetector.Repair;
import dev.lattice.conflict.Identities.Repetition;
import dev.lattice.conflict.Touches.Collision;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds text that two users have restored or chosen at one position, and the edit that leaves it once. A copy is deleted only if neither
 * author had seen the other's, both are equal in text and attributes, and no later entry has changed either. See journal/repair-rule.md.
 */
final class Repairs {
    /**
     * {@code redundant} repeats {@code counterpart}, which is {@code kept} or a part of it. All were present in version {@code seq}.
     */
    record Duplicate(long seq, IdList kept, IdList counterpart, IdList redundant) {}

    private final Window window;
    private final Deque<Duplicate> duplicates = new ArrayDeque<>();

    /** For a character, the last entry that formatted it while a duplicate needed its repair. */
    private final IdMap<Long> formatSeqs;

    /** Likewise, the last entry that inserted text before it. */
    private final IdMap<Long> insertSeqs;

    Repairs(Window window) {
        this.window = window;
        formatSeqs = new IdMap<>(window.work);
        insertSeqs = new IdMap<>(window.work);
    }

    /** Records the changes of {@code edit}, which is started and not finished. */
    void recordChanges(Edit edit) {
        for (Change change : hasDuplicates() ? edit.changes : List.<Change>of()) {
            int end = change.getEndIndex();
            if (change.isFormat()) {
                formatSeqs.updateRuns(window.getHead().slice(change.index(), end), (startId, endId, old) -> edit.seq);
            } else if (change.insertLength() > 0) {
                insertSeqs.updateRuns(window.getHead().slice(end, end + 1), (startId, endId, old) -> edit.seq);
            }
        }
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
        var copies = new IdList.Builder();
        for (Repetition repetition : repetitions) {
            originals.addAll(repetition.getOriginal());
            copies.addAll(repetition.getCopy());
        }
        IdList original = originals.build();
        boolean keepsOriginal = original.getLength() == hunk.inserted.getLength();
        int index = findAdjacentIndex(hunk, original);
        if (index < 0 && keepsOriginal) {
            index = findIndexInAdjacentInsert(hunk, original);
        }
        // An undo is concurrent with everything since its step, but displaces no text that is on its screen.
        long seenSeq = keepsOriginal ? hunk.action.seenSeq() : hunk.action.screenSeq();
        if (index < 0 || hunk.screenChange == null) {
            return null;
        }
        for (Repetition repetition : repetitions) {
            Hunk other = window.findInsertion(repetition.startId());
            int length = repetition.getOriginal().getLength();
            int copyIndex =
                    hunk.loggedIndex + Window.getOffset(repetition.copyStartId()) - hunk.screenChange.insertOffset();
            if (other == null
                    || other.getEdit().seq <= seenSeq
                    || other.getEdit().client == hunk.getEdit().client
                    || !hasEqualContent(index, copyIndex, length)) {
                return null;
            }
            index += length;
        }
        return keepsOriginal
                ? new Duplicate(hunk.getEdit().seq, original, original, hunk.inserted)
                : new Duplicate(hunk.getEdit().seq, hunk.inserted, copies.build(), original);
    }

    /** Returns the duplicate if a rival has replaced the text that {@code hunk} replaces, by the same content beside it. */
    private @Nullable Duplicate findChosen(Hunk hunk, List<Collision> collisions) {
        int length = hunk.inserted.getLength();
        for (Collision collision : length == 0 ? List.<Collision>of() : collisions) {
            Hunk rival = collision.rival();
            boolean isChoice = (!hunk.removed.isEmpty() && !hunk.getEdit().isSuggestion)
                    || (hunk.getEdit().conflictId > 0 && hunk.getEdit().conflictId == rival.getEdit().conflictId);
            if (!isChoice || rival.inserted.getLength() != length || !rival.removed.equals(hunk.removed)) {
                continue;
            }
            int index = findAdjacentIndex(hunk, rival.inserted);
            if (index >= 0 && hasEqualContent(index, hunk.loggedIndex, length)) {
                return new Duplicate(hunk.getEdit().seq, rival.inserted, rival.inserted, hunk.inserted);
            }
        }
        return null;
    }

    /** Returns the index of {@code text} if it is directly before or after that of {@code hunk}, and otherwise -1. */
    private int findAdjacentIndex(Hunk hunk, IdList text) {
        for (int index :
                new int[] {hunk.loggedIndex - text.getLength(), hunk.loggedIndex + hunk.inserted.getLength()}) {
            if (window.getHead().slice(index, index + text.getLength()).equals(text)) {
                return index;
            }
        }
        return -1;
    }

    /** Returns the index of {@code text} if it is a part of one insert beside that of {@code hunk}, and otherwise -1. */
    private int findIndexInAdjacentInsert(Hunk hunk, IdList text) {
        Hunk other = window.findInsertion(text.getFirstId());
        int index = other == null ? -1 : findAdjacentIndex(hunk, other.inserted);
        if (other == null || index < 0) {
            return -1;
        }
        int offset = other.inserted.indexOf(text.getFirstId());
        return other.inserted.slice(offset, offset + text.getLength()).equals(text) ? index + offset : -1;
    }

    private boolean hasEqualContent(int index, int otherIndex, int length) {
        window.work.addUnits(10 + length / 16);
        return window.content
                .getSlice(index, index + length)
                .equals(window.content.getSlice(otherIndex, otherIndex + length));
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
        var counterparts = new IdList.Builder();
        for (Duplicate duplicate : duplicates) {
            if (duplicate.seq == seq && needsRepair(duplicate)) {
                redundant.addAll(duplicate.redundant);
                counterparts.addAll(duplicate.counterpart);
            }
        }
        DeltaBuilder deletion = Delta.builder();
        int index = 0;
        for (Address address : listAddresses(redundant.build())) {
            deletion.retain(address.index() - index).delete(address.length());
            index = address.index() + address.length();
        }
        var references =
                new References(List.of(), List.of(), listAddresses(counterparts.build()), null, List.of(), List.of());
        return new Repair(
                window.getEdit(seq).client.user(),
                deletion.build(),
                Declaration.createPlain(window.getHeadSeq(), window.getHeadSeq(), null)
                        .withReferences(references));
    }

    /** Returns whether no later entry has deleted or formatted text of either copy, or inserted text into the redundant one. */
    private boolean needsRepair(Duplicate duplicate) {
        IdList copies = duplicate.kept.concat(duplicate.redundant);
        return !duplicate.redundant.isEmpty()
                && !window.removals.hasValue(copies, removal -> removal.seq() > duplicate.seq)
                && !formatSeqs.hasValue(duplicate.counterpart.concat(duplicate.redundant), seq -> seq > duplicate.seq)
                && !insertSeqs.hasValue(duplicate.redundant.slice(1, Integer.MAX_VALUE), seq -> seq > duplicate.seq);
    }

    /** Returns the ranges of {@code ids} in the head, in ascending order. */
    private List<Address> listAddresses(IdList ids) {
        var members = new IdMap<Boolean>(window.work);
        members.updateRuns(ids, (startId, endId, old) -> true);
        List<Address> addresses = new ArrayList<>();
        int[] index = {0};
        members.visitRuns(window.getHead().slice(0, Integer.MAX_VALUE), (startId, endId, isMember) -> {
            int start = index[0];
            index[0] += (int) (endId - startId);
            if (isMember != null) {
                Address last = addresses.isEmpty() ? null : addresses.get(addresses.size() - 1);
                if (last != null && last.index() + last.length() == start) {
                    start = addresses.remove(addresses.size() - 1).index();
                }
                addresses.add(Address.inVersion(window.getHeadSeq(), start, index[0] - start));
            }
        });
        return addresses;
    }
}
