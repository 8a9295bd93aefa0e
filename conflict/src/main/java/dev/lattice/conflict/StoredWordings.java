package dev.lattice.conflict;

import dev.lattice.conflict.OpenConflict.Wording;
import dev.lattice.ot.Document;
import java.util.Arrays;
import java.util.List;

/**
 * The wordings of a conflict whose screens are gone. They last while its passage has this length and checksum.
 *
 * @param seq the version in which they were read
 * @param isExact whether the passage is neither widened nor joined, as for a mark of an earlier release
 * @param hunkKeys those of its parties. They name the conflict when an undo has opened it again under another ID
 */
record StoredWordings(
        long seq, int length, int checksum, boolean isExact, List<Long> hunkKeys, List<Wording> wordings) {
    static StoredWordings create(
            long seq,
            Document content,
            int start,
            int end,
            boolean isExact,
            List<Party> parties,
            List<Wording> wordings) {
        List<Long> hunkKeys = parties.stream()
                .filter(party -> party.editSeq() > 0)
                .map(Party::getHunkKey)
                .toList();
        return new StoredWordings(seq, end - start, computeChecksum(content, start, end), isExact, hunkKeys, wordings);
    }

    boolean matchesPassage(Document content, int start, int end) {
        return end - start == length && end <= content.getLength() && computeChecksum(content, start, end) == checksum;
    }

    boolean hasEqualContents(StoredWordings other) {
        return Arrays.deepEquals(
                wordings.stream().map(Wording::content).toArray(),
                other.wordings.stream().map(Wording::content).toArray());
    }

    /** Covers the formats of the passage, and the character on each side, with which a wording could merge. */
    private static int computeChecksum(Document content, int start, int end) {
        int checksum = content.getText(Math.max(0, start - 1), Math.min(content.getLength(), end + 1))
                .hashCode();
        for (var component : content.getSlice(start, end).getComponents()) {
            checksum = 31 * (31 * checksum + component.length())
                    + component.attributes().toMap().toString().hashCode();
        }
        return checksum;
    }
}
