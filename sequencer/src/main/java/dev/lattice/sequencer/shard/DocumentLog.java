package dev.lattice.sequencer.shard;

import dev.lattice.protocol.LegalHold;
import dev.lattice.protocol.MarkChanges;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.budget.MemoryBudget;
import dev.lattice.store.AttachedProvenances;
import dev.lattice.store.CatalogScan;
import dev.lattice.store.ConflictState;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.DocumentVersion;
import dev.lattice.store.FreezeStamp;
import dev.lattice.store.LogRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The owner's access to one document's log during one epoch: appends and commit positions. It holds no content,
 * only the head and the committed records that the store may not reflect yet.
 *
 * <p>Each asynchronous method calls exactly one of its callbacks. The object leaves its shard once it has no listener, no
 * unapplied record and no unfinished {@linkplain DocumentTasks task}. Once a deletion commits, every operation fails, including those in progress.
 */
public final class DocumentLog {
    private static final int MAX_WAITER_COUNT = 16_384;

    /** Observes a document, and keeps it open. */
    public interface Listener {
        /** {@link #areEditsHeld} has become false. */
        default void onEditsReleased() {}

        /** Precedes {@link #onCommitted}, and must not use the document. */
        default void onEditCommitted(LogRecord.Edit edit) {}

        /** {@link #getCommittedSeq} may have advanced. */
        default void onCommitted() {}

        /** The content at {@link #getCommittedSeq} has {@code checksum}. */
        default void onChecksum(int checksum) {}

        /** Conflicts of {@code users} have changed. Without {@code changes}, any conflict may have. */
        default void onConflictsChanged(List<String> users, @Nullable MarkChanges changes, long oldestEditSeq) {}

        /** {@code threads} is an encoded list of the changed threads of {@code side}, or empty if any may have changed. */
        default void onCommentsChanged(String side, byte[] threads, long firstAbsentSeq) {}

        /** This node no longer serves the document, or the document was deleted. */
        void onClosed(Failure failure);
    }

    private record Waiter(long index, Runnable onSuccess, Consumer<Failure> onFailure) {}

    /** The callers that wait for the head, and the most urgent class in which it is being read. */
    private static final class PendingOpen {
        final List<Waiter> waiters = new ArrayList<>(1);

        @Nullable
        TaskClass readClass;
    }

    private final ServedShard shard;
    private final String documentId;
    private final DocumentTasks tasks;
    /** A callback of one listener may add or remove any other. */
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();

    private final RecordOverlay overlay = new RecordOverlay();
    private final ArrayDeque<Waiter> commitWaiters = new ArrayDeque<>(1);
    private @Nullable PendingOpen pendingOpen;
    private @Nullable DocumentHead committedHead;
    /** The last committed record, if it may have the provenance of the next. */
    private @Nullable LogRecord lastCommittedName;

    private long assignedSeq;
    private boolean freezeAppended;
    private boolean deletionAppended;
    private LegalHold appendedHold = LegalHold.NONE;
    private long lastAppendedIndex;
    private long lastAppendedCheckSeq;
    private long undisputedSeq;

    /** The last entries that this object has appended, none of which has originals. */
    private long plainEntryCount;

    private boolean editsHeld;
    private long lastExpiryPosition;
    private int uncommittedCount;
    /** Set by the shard at each commit. */
    long replicationNanos;

    ChangedDocuments.@Nullable Change recentChange;

    private long uncommittedBytes;
    private boolean hasUnannouncedCommit;
    private boolean restoring;
    private boolean lastRestorationAppended;

    DocumentLog(ServedShard shard, String documentId) {
        this.shard = shard;
        this.documentId = documentId;
        this.tasks = new DocumentTasks(shard, this, overlay);
    }

    public DocumentTasks getTasks() {
        return tasks;
    }

    public StampClock getStampClock() {
        return shard.node.getStampClock();
    }

    public String getDocumentId() {
        return documentId;
    }

    public int getShard() {
        return shard.shard;
    }

    public long getEpoch() {
        return shard.epoch;
    }

    public long getEpochStartNanos() {
        return shard.startNanos;
    }

    public long getGeneration() {
        return getCommittedHead().computeGeneration(shard.node.config.clusterId(), shard.recoveryEpoch);
    }

    /**
     * Returns whether the shard was restored or recovered by force, so that a {@code seq} may have named another version
     * under this ID. That includes documents created since, because a lost one leaves no trace.
     */
    public boolean isShardRecovered() {
        return shard.recoveryEpoch != 0;
    }

    /** Returns the last number that may be revealed, or 0 if the document does not exist. */
    public long getCommittedSeq() {
        return getCommittedHead().seq();
    }

    /** Returns the last assigned number, which nobody outside this node may learn before it commits. */
    public long getAssignedSeq() {
        return assignedSeq;
    }

    /** Returns whether the log has a freeze record, committed or not. No edit may follow it. */
    public boolean isFreezeAppended() {
        return freezeAppended;
    }

    public @Nullable FreezeStamp getCommittedFreeze() {
        return getCommittedHead().freeze();
    }

    /** Returns whether the log has a deletion record, committed or not. No record may follow it. */
    public boolean isDeletionAppended() {
        return deletionAppended;
    }

    /** Returns the legal hold after the log's last record, committed or not. */
    public LegalHold getLatestHold() {
        return getCommittedHead().hold().selectLater(appendedHold);
    }

    public boolean isDeletionCommitted() {
        return committedHead != null && committedHead.deleted();
    }

    /** Returns whether an edit, committed or not, needs a check whose completion has not committed. */
    public boolean hasPendingCheck() {
        ConflictState conflicts = getCommittedHead().conflicts();
        return Math.max(lastAppendedCheckSeq, conflicts.reportedSeq()) > conflicts.checkedSeq();
    }

    /** Records that the checks of the entries through {@code seq} have found no dispute. Their completion is logged later. */
    public void recordUndisputed(long seq) {
        undisputedSeq = seq;
    }

    /** Returns whether text is disputed or was, or a check that has not run may dispute some. */
    public boolean mayHaveDisputes() {
        ConflictState conflicts = getCommittedHead().conflicts();
        return conflicts.hasHadConflicts()
                || (hasPendingCheck() && Math.max(lastAppendedCheckSeq, conflicts.reportedSeq()) > undisputedSeq);
    }

    /** Returns how long the oldest record of the latest commit waited for a quorum, apart from stalls of this node. */
    public int getReplicationMicros() {
        return (int) Math.min(replicationNanos / 1_000, Integer.MAX_VALUE);
    }

    public int getUncommittedCount() {
        return uncommittedCount;
    }

    public long getUncommittedBytes() {
        return uncommittedBytes;
    }

    /** Returns the position of the latest record, for {@link #isApplied}. */
    public long getRecordPosition() {
        return overlay.getCommittedCount() + uncommittedCount;
    }

    /** Returns the position of the latest record that {@link DocumentTasks#readCommitted} is certain to see. */
    public long getCommittedPosition() {
        return overlay.getCommittedCount();
    }

    /** Returns whether a {@link LogRecord.UploadExpiry}, committed or not, follows {@code recordPosition}. */
    public boolean hasExpiryAfter(long recordPosition) {
        return lastExpiryPosition > recordPosition;
    }

    public boolean isApplied(long recordPosition) {
        return recordPosition <= overlay.getAppliedCount();
    }

    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    public void removeListener(Listener listener) {
        listeners.remove(listener);
        releaseIfUnused();
    }

    public void announceChecksum(int checksum) {
        listeners.forEach(listener -> listener.onChecksum(checksum));
    }

    public void announceConflicts(List<String> users, @Nullable MarkChanges changes, long oldestEditSeq) {
        listeners.forEach(listener -> listener.onConflictsChanged(users, changes, oldestEditSeq));
    }

    public void announceComments(String side, byte[] threads, long firstAbsentSeq) {
        listeners.forEach(listener -> listener.onCommentsChanged(side, threads, firstAbsentSeq));
    }

    /** Returns whether {@link #appendRecord} and {@link #awaitCommit} may be called. */
    public boolean canAppend() {
        return !restoring && canAppendRestoration();
    }

    /** Returns whether a restore has begun. The head is then absent, until this object is released and opened again. */
    public boolean isRestoring() {
        return restoring;
    }

    /** Returns whether the log has the last part of a restore. Edits may follow that part, so no other part may. */
    boolean isLastRestorationAppended() {
        return lastRestorationAppended;
    }

    /** Like {@link #canAppend}, for a {@link LogRecord.Restoration}. */
    public boolean canAppendRestoration() {
        return !deletionAppended
                && !shard.isClosed()
                && commitWaiters.size() < MAX_WAITER_COUNT
                && shard.node.log.canAppend(shard.shard);
    }

    public void appendRecord(LogRecord record) {
        if (deletionAppended || (freezeAppended && record instanceof LogRecord.Numbered)) {
            throw new IllegalStateException("Cannot append to document %s: freezeAppended=%s, deletionAppended=%s"
                    .formatted(documentId, freezeAppended, deletionAppended));
        }
        freezeAppended |= record instanceof LogRecord.Freeze;
        deletionAppended = record instanceof LogRecord.Deletion;
        if (record instanceof LogRecord.Numbered numbered) {
            if (numbered.seq() != assignedSeq + 1) {
                throw new IllegalStateException("Cannot append to document %s: seq=%d must follow assignedSeq=%d"
                        .formatted(documentId, numbered.seq(), assignedSeq));
            }
            assignedSeq++;
            plainEntryCount =
                    record instanceof LogRecord.Edit edit && edit.originals().isEmpty() ? plainEntryCount + 1 : 0;
            uncommittedBytes += numbered.getEntryBytes();
        }
        if (record instanceof LogRecord.Edit edit && edit.needsCheck()) {
            lastAppendedCheckSeq = edit.seq();
        }
        if (record instanceof LogRecord.Hold change) {
            appendedHold = change.hold();
        }
        restoring |= record instanceof LogRecord.Restoration;
        lastRestorationAppended |= isLastRestoration(record);
        uncommittedCount++;
        if (record instanceof LogRecord.UploadExpiry) {
            lastExpiryPosition = getRecordPosition();
        }
        lastAppendedIndex = shard.appendRecord(this, record);
    }

    /** Returns an entry after which none has a stored pending check, which only originals below feature level 5 create. */
    public long getLastOriginalsSeq() {
        return assignedSeq - plainEntryCount;
    }

    /** Returns whether new edits must stay in their queue, so that the conflict check can reach the last entry. */
    public boolean areEditsHeld() {
        return editsHeld;
    }

    public void holdEdits() {
        editsHeld = true;
    }

    public void releaseEdits() {
        if (editsHeld) {
            editsHeld = false;
            listeners.forEach(Listener::onEditsReleased);
        }
    }

    /** Must precede the record of {@code user}, so that no log has that one without the name. Ignores an empty {@code name}. */
    public void appendAuthorName(String user, String name) {
        if (!name.isEmpty()) {
            appendRecord(new LogRecord.AuthorName(documentId, new Author(user, name)));
        }
    }

    /** Waits until every record appended so far has committed. After a failure, their outcome is unknown. */
    public void awaitCommit(Runnable onCommitted, Consumer<Failure> onFailure) {
        if (uncommittedCount == 0) {
            onCommitted.run();
        } else if (shard.isClosed() || commitWaiters.size() > MAX_WAITER_COUNT) {
            onFailure.accept(Failures.createUnavailable(shard.shard));
        } else {
            commitWaiters.add(new Waiter(lastAppendedIndex, onCommitted, onFailure));
        }
    }

    /**
     * Returns the longest run of committed entries after {@code afterSeq} that is in memory, fits {@code maxBytes} and ends
     * at {@link #getCommittedSeq}.
     */
    public List<byte[]> getLatestEntries(long afterSeq, int maxBytes) {
        return overlay.getLatestEntries(getCommittedSeq() - afterSeq, maxBytes);
    }

    public MemoryBudget getBudget() {
        return shard.node.budget;
    }

    /** Returns a recent committed version that this node built before it became the owner, if any. */
    public @Nullable DocumentVersion findStandbyVersion() {
        return shard.node.standbyDocuments.findVersion(shard.shard, documentId, getCommittedHead());
    }

    void open(TaskClass taskClass, Consumer<DocumentLog> onOpened, Consumer<Failure> onFailure) {
        if (committedHead != null) {
            tasks.runNow(() -> onOpened.accept(this), onFailure);
            return;
        }
        if (pendingOpen == null) {
            pendingOpen = new PendingOpen();
        }
        pendingOpen.waiters.add(new Waiter(0, () -> onOpened.accept(this), onFailure));
        // The read of a less urgent class may be queued behind thousands of others.
        if (pendingOpen.readClass == null || taskClass.compareTo(pendingOpen.readClass) < 0) {
            pendingOpen.readClass = taskClass;
            readHead(taskClass, pendingOpen);
        }
    }

    /** Only the first read that ends completes {@code open}, because records may be appended from then on. */
    private void readHead(TaskClass taskClass, PendingOpen open) {
        tasks.readCommitted(
                taskClass,
                reader -> reader.isRestoring() ? Optional.<DocumentHead>empty() : Optional.of(reader.readHead()),
                storedHead -> {
                    if (pendingOpen != open) {
                        return;
                    }
                    DocumentHead head = storedHead.orElse(DocumentHead.ABSENT);
                    restoring = storedHead.isEmpty();
                    pendingOpen = null;
                    committedHead = head;
                    assignedSeq = head.seq();
                    freezeAppended = head.freeze() != null;
                    deletionAppended = head.deleted();
                    open.waiters.forEach(each -> tasks.runUnlessDeleted(each.onSuccess(), each.onFailure()));
                },
                failure -> {
                    if (pendingOpen == open) {
                        pendingOpen = null;
                        open.waiters.forEach(each -> each.onFailure().accept(failure));
                    }
                });
    }

    /** Returns what a listing needs besides the store, or null while a part of a restore is unapplied. */
    CatalogScan.@Nullable RecentDocument describeCommittedState() {
        if (committedHead != null && !restoring) {
            return new CatalogScan.RecentDocument(documentId, committedHead, List.of());
        }
        List<LogRecord> records = overlay.copyRecords().get();
        return records.stream().anyMatch(LogRecord.Restoration.class::isInstance)
                ? null
                : new CatalogScan.RecentDocument(documentId, null, records);
    }

    /** Adds a record that an earlier owner appended. Called before the document is opened. */
    void inheritRecord(LogRecord record, byte[] payload) {
        overlay.addRecord(record, payload);
        lastRestorationAppended |= isLastRestoration(record);
    }

    private static boolean isLastRestoration(LogRecord record) {
        return record instanceof LogRecord.Restoration part && part.last();
    }

    /** Returns whether this is the first commit since {@link #announceCommit}. */
    boolean commitRecord(LogRecord record, byte[] payload) {
        overlay.addRecord(record, payload);
        committedHead = getCommittedHead().applyRecord(record);
        uncommittedCount--;
        if (record instanceof LogRecord.Numbered numbered) {
            uncommittedBytes -= numbered.getEntryBytes();
        }
        if (record instanceof LogRecord.Edit edit) {
            LogRecord.Edit joined = AttachedProvenances.joinRecords(lastCommittedName, edit);
            listeners.forEach(listener -> listener.onEditCommitted(joined));
        }
        lastCommittedName = record instanceof LogRecord.VersionName ? record : null;
        boolean isFirst = !hasUnannouncedCommit;
        hasUnannouncedCommit = true;
        return isFirst;
    }

    void announceCommit() {
        hasUnannouncedCommit = false;
        for (var iterator = listeners.listIterator(listeners.size()); iterator.hasPrevious(); ) {
            iterator.previous().onCommitted();
        }
        while (!commitWaiters.isEmpty() && commitWaiters.element().index() <= shard.getCommitIndex()) {
            commitWaiters.remove().onSuccess().run();
        }
        if (getCommittedHead().deleted()) {
            closeListeners(Failures.createDeleted(documentId));
        }
    }

    void dropAppliedRecord() {
        overlay.dropAppliedRecord();
        releaseIfUnused();
    }

    void close() {
        closeListeners(Failures.createNotOwner(shard.shard));
        while (!commitWaiters.isEmpty()) {
            commitWaiters.remove().onFailure().accept(Failures.createUnavailable(shard.shard));
        }
    }

    private void closeListeners(Failure failure) {
        listeners.forEach(listener -> listener.onClosed(failure));
    }

    public DocumentHead getCommittedHead() {
        return Objects.requireNonNull(committedHead, "The document is not open");
    }

    void releaseIfUnused() {
        if (overlay.isEmpty() && listeners.isEmpty() && uncommittedCount == 0 && tasks.isIdle()) {
            shard.removeDocument(this);
        }
    }
}
