package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.StoredChoices;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Tells the choice of a wording from any other edit. Its methods block. */
public final class Choices {
    private Choices() {}

    /**
     * Returns whether {@code encodedEdit}, which must be a valid insert or replacement of one range, replaces the merged text of a
     * conflict that was open in version {@code baseSeq} by one of its wordings. That must be a wording which {@code user} can know,
     * or the result would confirm a guess at it.
     *
     * @param firstReadableSeq the earliest version that {@code user} has shown it may read
     */
    public static boolean isChoice(
            DocumentReader reader, String user, long firstReadableSeq, long baseSeq, byte[] encodedEdit) {
        TextChange change =
                TextChange.listChanges(DeltaCodec.decode(encodedEdit)).get(0);
        List<StoredChoices> candidates = new ArrayList<>();
        Consumer<StoredChoices> addCandidate = choices -> {
            if (choices.firstSeq() <= baseSeq
                    && baseSeq < choices.endSeq()
                    && choices.mergedLength() == change.end() - change.start()) {
                candidates.add(choices);
            }
        };
        reader.getConflicts().visitMarks(mark -> {
            describeChoices(mark, Long.MAX_VALUE).ifPresent(addCandidate);
            return true;
        });
        reader.getConflicts().visitDismissedChoices(addCandidate);
        if (candidates.isEmpty()) {
            return false;
        }
        Document base = reader.readContent(baseSeq);
        if (change.end() > base.getLength()) {
            return false;
        }
        String mergedText = base.getText(change.start(), change.end());
        long hash = computeHash(mergedText, change.text());
        boolean isKnown = firstReadableSeq == 1 || Mark.isSubsequence(change.text(), mergedText);
        return candidates.stream()
                .filter(choices -> choices.hashes().contains(hash)
                        && (isKnown || choices.readers().contains(user)))
                .anyMatch(choices -> !change.isInsert() || isAtPassage(reader, choices, baseSeq, change.start()));
    }

    /** Returns, by ID, the choices of the conflicts that a round dismisses in version {@code seq}. */
    static Map<Long, StoredChoices> describeDismissals(DocumentReader reader, List<Long> dismissedIds, long seq) {
        Map<Long, StoredChoices> choicesById = new HashMap<>();
        if (!dismissedIds.isEmpty()) {
            reader.getConflicts().visitMarks(mark -> {
                long id = mark.conflict().id();
                if (dismissedIds.contains(id)) {
                    describeChoices(mark, seq + 1).ifPresent(choices -> choicesById.put(id, choices));
                }
                return true;
            });
        }
        return choicesById;
    }

    /** {@code openEndSeq} is the {@link StoredChoices#endSeq} if {@code mark} is open. */
    private static Optional<StoredChoices> describeChoices(StoredMark mark, long openEndSeq) {
        Conflict conflict = mark.conflict();
        String mergedText = mark.markedText();
        if (mergedText == null || conflict.wordings().isEmpty()) {
            return Optional.empty();
        }
        StoredMark.Details details = mark.getDetails();
        return Optional.of(new StoredChoices(
                details.history().firstSeq(),
                mark.isOpen() ? openEndSeq : details.endedSeq(),
                conflict.seq(),
                conflict.start(),
                conflict.end(),
                mergedText.length(),
                conflict.wordings().stream()
                        .map(wording -> computeHash(
                                mergedText, DeltaCodec.decode(wording.content()).getInsertedText()))
                        .toList(),
                conflict.users().stream()
                        .limit(mark.isRestricted() ? 0 : details.readerCount())
                        .toList()));
    }

    private static long computeHash(String mergedText, String wordingText) {
        return ((long) mergedText.hashCode() << Integer.SIZE) | Integer.toUnsignedLong(wordingText.hashCode());
    }

    /** An empty passage has no text to compare, so this maps the earlier of the two positions to the later version. */
    private static boolean isAtPassage(DocumentReader reader, StoredChoices choices, long baseSeq, int index) {
        int[] passage = {choices.start(), choices.end()};
        int[] insert = {index, index};
        int[] earlier = choices.seq() < baseSeq ? passage : insert;
        reader.visitEntries(Math.min(choices.seq(), baseSeq), Math.max(choices.seq(), baseSeq), (seq, entry) -> {
            Delta delta = DeltaCodec.decode(entry.delta());
            earlier[0] = delta.transformPosition(earlier[0], true);
            earlier[1] = delta.transformPosition(earlier[1], false);
            return true;
        });
        return passage[0] <= insert[1] && insert[0] <= passage[1];
    }
}
