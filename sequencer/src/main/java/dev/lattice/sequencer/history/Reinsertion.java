package dev.lattice.sequencer.history;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.store.DocumentReader;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * An edit that may bring back what the entries in {@code (sourceSeq, deletedSeq]} deleted: a restore, an undo, or the
 * paste after a cut.
 */
record Reinsertion(long sourceSeq, long deletedSeq) {
    /** Shorter inserts are mostly keystrokes that were sent together. */
    private static final int MIN_LENGTH = 4;

    private record Deletion(String user, int length) {}

    /**
     * Returns, by their seq, the last {@code maxCount} reinsertions in {@code (fromSeq, toSeq]} from a version after
     * {@code fromSeq}, and the last {@code maxRestoreCount} restores of a version up to it.
     */
    static Map<Long, Reinsertion> findCandidates(
            DocumentReader reader, long fromSeq, long toSeq, long maxCount, long maxRestoreCount) {
        NavigableMap<Long, Reinsertion> earlierRestores = new TreeMap<>();
        NavigableMap<Long, Reinsertion> candidates = new TreeMap<>();
        Map<Deletion, Long> deletionSeqs = new HashMap<>();
        reader.visitEntries(fromSeq, toSeq, (seq, entry) -> {
            Delta edit = DeltaCodec.decode(entry.delta());
            int insertedLength = edit.getInsertedLength();
            Long deletedSeq = insertedLength < MIN_LENGTH
                    ? null
                    : deletionSeqs.remove(new Deletion(entry.user(), insertedLength));
            Reinsertion candidate = RestoreClientId.parseClientId(entry.clientId())
                    .map(restore -> new Reinsertion(restore.seq(), restore.baseSeq()))
                    .orElse(deletedSeq == null ? null : new Reinsertion(deletedSeq - 1, deletedSeq));
            if (candidate != null
                    && 0 < candidate.sourceSeq
                    && candidate.sourceSeq < candidate.deletedSeq
                    && candidate.deletedSeq < seq) {
                if (fromSeq < candidate.sourceSeq) {
                    addCandidate(candidates, seq, candidate, maxCount);
                } else if (insertedLength > 0 && RestoreClientId.isRestore(entry.clientId())) {
                    addCandidate(earlierRestores, seq, candidate, maxRestoreCount);
                }
            }
            int deletedLength = insertedLength - edit.getLengthChange();
            if (deletedLength >= MIN_LENGTH) {
                deletionSeqs.put(new Deletion(entry.user(), deletedLength), seq);
            }
            return true;
        });
        candidates.putAll(earlierRestores);
        return candidates;
    }

    private static void addCandidate(
            NavigableMap<Long, Reinsertion> candidates, long seq, Reinsertion candidate, long maxCount) {
        candidates.put(seq, candidate);
        if (candidates.size() > maxCount) {
            candidates.pollFirstEntry();
        }
    }

    /**
     * Returns the shape of {@code edit} with each inserted span credited to whoever inserted it in {@code sourceChanges},
     * which end at {@link #sourceSeq}. Other text, and all text if it is not what was deleted, is {@code author}'s.
     */
    ChangeList creditEdit(DocumentReader reader, ChangeList sourceChanges, Delta edit, int author) {
        ChangeList changes = ChangeList.fromEdit(edit, author);
        Document source = reader.readContent(sourceSeq);
        ChangeList deletions = ChangeTracker.trackEdits(reader, sourceSeq, deletedSeq, Map.of())
                .composeEdits();
        // An edit of the source version that keeps only the deleted text.
        var selection = new ChangeList(deletions.getSpanCount());
        var deletedText = new StringBuilder();
        int position = 0;
        for (int index = 0; index <= deletions.getSpanCount(); index++) {
            int kind = deletions.getKind(index);
            int length = Math.min(deletions.getLength(index), source.getLength() - position);
            if (kind != ChangeList.INSERT && length > 0) {
                boolean isDeleted = kind == ChangeList.DELETE;
                selection.addSpan(isDeleted ? ChangeList.RETAIN : ChangeList.DELETE, ChangeList.NO_AUTHOR, length);
                deletedText.append(isDeleted ? source.getText(position, position + length) : "");
                position += length;
            }
        }
        return edit.getInsertedText().contentEquals(deletedText)
                ? copyAuthors(changes, sourceChanges.compose(selection))
                : changes;
    }

    /** The spans of {@code origins} other than deletes are as long, together, as the inserts of {@code changes}. */
    private static ChangeList copyAuthors(ChangeList changes, ChangeList origins) {
        var result = new ChangeList(changes.getSpanCount());
        int originIndex = -1;
        int originLength = 0;
        for (int index = 0; index < changes.getSpanCount(); index++) {
            int author = changes.getAuthor(index);
            int remainingLength = changes.getLength(index);
            if (changes.getKind(index) != ChangeList.INSERT) {
                result.addSpan(changes.getKind(index), author, remainingLength);
                continue;
            }
            while (remainingLength > 0) {
                while (originLength == 0) {
                    originIndex++;
                    originLength =
                            origins.getKind(originIndex) == ChangeList.DELETE ? 0 : origins.getLength(originIndex);
                }
                int length = Math.min(remainingLength, originLength);
                boolean isKnown = origins.getKind(originIndex) == ChangeList.INSERT;
                result.addSpan(ChangeList.INSERT, isKnown ? origins.getAuthor(originIndex) : author, length);
                remainingLength -= length;
                originLength -= length;
            }
        }
        return result;
    }
}
