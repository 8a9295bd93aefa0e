package dev.lattice.sequencer.conflict;

import dev.lattice.ot.WordBoundaries;
import dev.lattice.protocol.Conflict;
import dev.lattice.sequencer.conflict.Side.WordChange;
import dev.lattice.store.CutPassage;
import dev.lattice.store.StoredMark;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Text that both sides deleted, so that the undo of one reverts the other's deletion. It is too short to be recognized in a
 * paste, as a {@link CutContext} is, so its mark opens only where one of {@code users} inserts it at {@code index}.
 *
 * @param index in the version after the batch
 * @param deletedLength the length of the longer of the two changes that deleted {@code text}
 * @param firstDeletionSeq see {@link PassageHistory#firstDeletionSeq}
 */
record SharedDeletion(
        int index, String text, int deletedLength, List<String> users, int readerCount, long firstDeletionSeq) {
    /** A document keeps the latest ones, in a quota of their own. */
    static final int MAX_COUNT = 100;

    /** The SDK retracts a mark with an ID of this range if both users undo, so such a mark never stands for another conflict. */
    private static final long MIN_ID = 999_999_990_000_000_000L;

    private static final long ID_COUNT = 10_000_000_000L;

    private static final int MAX_TEXT_LENGTH = 64;

    /** An undo step can have more keystrokes than the batch. A longer insert has a short word by chance. */
    private static final int MAX_EXTRA_LENGTH = 32;

    /** Returns up to {@link #MAX_COUNT} for {@code mine} and {@code theirs}, which overlap in the passage of {@code history}. */
    static Set<SharedDeletion> listDeletions(
            DocumentText base, WordChange mine, WordChange theirs, PassageHistory history) {
        Set<SharedDeletion> deletions = new LinkedHashSet<>();
        int offset = mine.sideStart() - mine.start();
        for (int myIndex = 0, theirIndex = 0;
                myIndex < mine.parts().size() && theirIndex < theirs.parts().size() && deletions.size() < MAX_COUNT; ) {
            TextChange myPart = mine.parts().get(myIndex);
            TextChange theirPart = theirs.parts().get(theirIndex);
            int start = Math.max(myPart.start(), theirPart.start());
            int end = Math.min(myPart.end(), theirPart.end());
            if (start < end
                    && end - start <= MAX_TEXT_LENGTH
                    && !base.subSequence(start, end).isBlank()) {
                for (TextChange part : List.of(myPart, theirPart)) {
                    deletions.add(new SharedDeletion(
                            mine.side().mergedIndexes.mapEnd(myPart.start() + offset),
                            readWords(base, start, end, part),
                            Math.max(myPart.end() - myPart.start(), theirPart.end() - theirPart.start()),
                            List.copyOf(history.users),
                            Math.min(history.users.size(), history.earlyUserCount),
                            history.firstDeletionSeq));
                }
            }
            if (myPart.end() <= theirPart.end()) {
                offset += myPart.getLengthChange();
                myIndex++;
            } else {
                theirIndex++;
            }
        }
        return deletions;
    }

    /** Returns {@code [start, end)} without its outer spaces, widened to the whole words that {@code part} deletes. */
    private static String readWords(DocumentText base, int start, int end, TextChange part) {
        int from = base.findBoundary(start, Math.max(part.start(), start - MAX_TEXT_LENGTH));
        int to = base.findBoundary(end, Math.min(part.end(), end + MAX_TEXT_LENGTH));
        return PassageSearch.readRange(base, from, to).strip();
    }

    static long createId(SplittableRandom random) {
        return MIN_ID + random.nextLong(ID_COUNT);
    }

    static boolean isSharedDeletion(Mark mark) {
        return mark.id >= MIN_ID;
    }

    /** Returns whether {@code cut} is that of a shared deletion whose mark has not opened yet. */
    static boolean awaitsUndo(@Nullable CutPassage cut) {
        return cut != null && !cut.wasOpen() && cut.user().isEmpty();
    }

    /** Returns whether {@code cut} {@link #awaitsUndo}, and that undo is one character, like a keystroke. */
    static boolean awaitsCharacter(@Nullable CutPassage cut) {
        return cut != null && awaitsUndo(cut) && cut.deletedLength() == 1;
    }

    /**
     * Returns whether, after {@code changes} at the index of {@code cut}, an insert of its text is more likely their undo or a
     * keystroke. Blocks.
     */
    static boolean isAmbiguous(CutPassage cut, EntryChanges entry, List<TextChange> changes) {
        return changes.stream().anyMatch(change -> {
            if (awaitsCharacter(cut) && !change.text().strip().equals(cut.text())) {
                return true;
            } else if (change.isInsert() || change.end() - change.start() > cut.deletedLength() + MAX_EXTRA_LENGTH) {
                return false;
            }
            String deleted = entry.readDeletedText(change);
            String part = findRestoredPart(cut.text(), List.of(new TextChange(0, 0, deleted)));
            return IntStream.rangeClosed(0, deleted.length() - part.length())
                    .anyMatch(index -> deleted.startsWith(part, index)
                            && WordBoundaries.isBoundary(deleted, index)
                            && WordBoundaries.isBoundary(deleted, index + part.length()));
        });
    }

    /** Returns whether {@code change} of {@code entry} may be the undo that {@code cut} of {@code users} awaits at {@code index}. */
    static boolean mayBeUndo(CutPassage cut, List<String> users, int index, EntryChanges entry, TextChange change) {
        return users.contains(entry.user)
                && (change.start() == index || change.end() == index)
                && entry.restoredSeq >= entry.seq
                && change.text().length() <= cut.deletedLength() + MAX_EXTRA_LENGTH;
    }

    /**
     * Returns the longest run of words of {@code text} that one of {@code inserts} restores, or else {@code text}. A side may have
     * deleted it in several steps, so an insert can end with its first words, start with its last, or lie within it.
     */
    static String findRestoredPart(String text, List<TextChange> inserts) {
        String longest = "";
        for (TextChange insert : inserts) {
            String inserted = insert.text().strip();
            if (inserted.contains(text)) {
                return text;
            }
            for (int index = 1; index < text.length(); index++) {
                if (!WordBoundaries.isBoundary(text, index)) {
                    continue;
                }
                String prefix = text.substring(0, index);
                String suffix = text.substring(index);
                boolean isInside =
                        text.startsWith(inserted, index) && WordBoundaries.isBoundary(text, index + inserted.length());
                for (String part : List.of(
                        inserted.endsWith(prefix) ? prefix : "",
                        inserted.startsWith(suffix) ? suffix : "",
                        isInside ? inserted : "")) {
                    longest = part.strip().length() > longest.length() ? part.strip() : longest;
                }
            }
        }
        return longest.isEmpty() ? text : longest;
    }

    /** Returns an ended mark in version {@code seq}, which is the one after the batch. */
    StoredMark createMark(long id, long seq) {
        long endedSeq = Math.min(seq, firstDeletionSeq);
        var cut = new CutPassage(
                "", endedSeq - 1, false, text, text.length(), "", "", 0, 0, -1, deletedLength, List.of(), 0, false);
        return new StoredMark(new Conflict(id, seq, index, index, users, List.of()), false, false, null, text)
                .withDetails(new StoredMark.Details(readerCount, false, false, endedSeq, cut));
    }
}
