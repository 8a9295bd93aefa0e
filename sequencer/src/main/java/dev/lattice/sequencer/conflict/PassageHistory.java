package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.conflict.BatchReplay.Batch;
import dev.lattice.store.DocumentReader;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the log shows of one passage between a batch's base and its last entry. */
final class PassageHistory {
    /** The batch's user first. */
    final Set<String> users = new LinkedHashSet<>();

    /** The passage in the latest replayed version. */
    int start;

    int end;

    /** The passage just before the batch first changed it after a remote entry had, or null if that never happened. */
    @Nullable
    Delta theirContent;

    /** The author of the last remote entry before that, or null before the first. */
    @Nullable
    String theirUser;

    /** Whether {@link #theirContent} has changes of other users too, so that it may be a merge that nobody wrote. */
    boolean hasSeveralAuthors;

    /** Whether a remote entry changed the passage after the batch had. */
    boolean isInterleaved;

    boolean isChangedByBatch;
    int remoteChangeCount;

    /** How many of {@link #users} had changed the passage by the first entry that deleted in it. */
    int earlyUserCount = Integer.MAX_VALUE;

    /** That entry. No later version has all of the passage's base text. */
    long firstDeletionSeq = Long.MAX_VALUE;

    PassageHistory(Passage passage, String user) {
        start = passage.start();
        end = passage.end();
        users.add(user);
    }

    /** Follows {@code histories}, which are in document order, and returns the version after the batch's last entry. */
    static Document replayEntries(
            DocumentReader reader, Batch batch, Document base, List<PassageHistory> histories, CostMeter meter) {
        meter.addBytes(DeltaCosts.estimateVersionBytes(base, batch.mine())
                + DeltaCosts.estimateVersionBytes(base, batch.theirs()));
        Document content = base.createSnapshot();
        reader.visitEntries(batch.baseSeq(), batch.lastSeq(), (seq, entry) -> {
            Delta delta = DeltaCodec.decode(entry.delta());
            List<TextChange> changes = TextChange.listChanges(delta);
            meter.addCost((long) entry.delta().length + histories.size());
            int index = 0;
            int offset = 0;
            for (PassageHistory history : histories) {
                while (index < changes.size() && changes.get(index).end() < history.start) {
                    offset += changes.get(index++).getLengthChange();
                }
                int start = history.start;
                int end = history.end;
                int startOffset = offset;
                for (; index < changes.size() && changes.get(index).start() <= history.end; index++) {
                    TextChange change = changes.get(index);
                    history.recordChange(
                            new DocumentText(content, meter),
                            change,
                            entry.user(),
                            batch.client().isAuthorOf(entry));
                    if (!change.isInsert() && seq <= history.firstDeletionSeq) {
                        history.earlyUserCount = Math.min(history.earlyUserCount, history.users.size());
                        history.firstDeletionSeq = seq;
                    }
                    start = Math.min(start, change.start());
                    end = Math.max(end, change.end());
                    offset += change.getLengthChange();
                }
                history.start = start + startOffset;
                history.end = end + offset;
            }
            DeltaCosts.applyDelta(content, delta, meter);
            return true;
        });
        return content;
    }

    private void recordChange(DocumentText contentBefore, TextChange change, String user, boolean isOfBatch) {
        if (isOfBatch) {
            isChangedByBatch = true;
            if (theirUser != null && theirContent == null) {
                theirContent = contentBefore.getSlice(start, end);
            }
            return;
        }
        remoteChangeCount++;
        isInterleaved = isChangedByBatch;
        if (theirContent == null) {
            // Whoever replaces the whole passage has seen it.
            boolean replacesPassage = start < end && change.start() <= start && end <= change.end();
            hasSeveralAuthors = theirUser != null && !replacesPassage && (hasSeveralAuthors || !user.equals(theirUser));
            theirUser = user;
            if (users.size() < Conflict.MAX_USER_COUNT) {
                users.add(user);
            }
        }
    }
}
