package dev.lattice.simulation.check;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.ClientKey;
import dev.lattice.store.LogRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;

/** The one log that a document may have. Everything that a node commits or a user receives is compared with it. */
public final class DocumentHistory {
    /** The user of the freezes that do not ignore conflicts. */
    public static final String STRICT_SIGNER = "strict-signer";

    /** {@code startNanos} is when the edit was typed. */
    private record Version(byte[] entry, Document content, long startNanos) {}

    private record SubmittedEdit(long startNanos, List<EditIntent> intents) {}

    private final String documentId;
    private final LongSupplier clock;
    private final List<Version> versions = new ArrayList<>();
    private final Map<EditId, SubmittedEdit> submittedEdits = new HashMap<>();
    private final Map<EditId, Long> seqsByEdit = new HashMap<>();
    private final Map<ClientKey, Long> lastClientSeqs = new HashMap<>();
    private final Set<ClientKey> closedClients = new HashSet<>();
    private final List<EditIntent> committedIntents = new ArrayList<>();
    private final UploadHistory uploads;
    private final ConflictCheck conflicts;
    private long revealedSeq;
    private boolean frozen;
    private boolean frozenStrictly;
    private boolean deleted;
    private boolean deletionRevealed;

    public DocumentHistory(String documentId, LongSupplier clock) {
        this.documentId = documentId;
        this.clock = clock;
        this.conflicts = new ConflictCheck(documentId);
        this.uploads = new UploadHistory(documentId, clock);
    }

    public String getDocumentId() {
        return documentId;
    }

    public long getCommittedSeq() {
        return versions.size();
    }

    /** Returns the highest number that any user has learned. A read that starts now must not return an earlier one. */
    public long getRevealedSeq() {
        return revealedSeq;
    }

    /** Returns version {@code seq}, which must be committed. The caller must not change it. */
    public Document getContent(long seq) {
        return getVersion(seq).content();
    }

    /** Returns the user of entry 1, which must be committed. */
    public String getCreator() {
        return Entry.readFrom(new ByteReader(getVersion(1).entry())).user();
    }

    /** Returns when the entry after {@code seq} was typed, or {@code Long.MAX_VALUE} if there is none. */
    public long getNextStartNanos(long seq) {
        return seq < getCommittedSeq() ? getVersion(seq + 1).startNanos() : Long.MAX_VALUE;
    }

    public boolean isFrozen() {
        return frozen && !deleted;
    }

    public boolean isDeleted() {
        return deleted;
    }

    /** Returns whether any user has learned of the deletion. */
    public boolean isDeletionRevealed() {
        return deletionRevealed;
    }

    public boolean isCommitted(EditId editId) {
        return seqsByEdit.containsKey(editId);
    }

    public UploadHistory getUploads() {
        return uploads;
    }

    /**
     * Records an edit before it is sent. Edits that a client composes share one {@code editId}.
     *
     * @param startNanos the time from which its delay is measured, unless it commits earlier
     */
    public void recordSubmission(EditId editId, EditIntent intent, long startNanos) {
        submittedEdits
                .computeIfAbsent(editId, key -> new SubmittedEdit(startNanos, new ArrayList<>(1)))
                .intents()
                .add(intent);
    }

    /** Records that a node treats {@code record} as committed. Each replica and each new owner repeats the call. */
    public void recordCommit(long logIndex, LogRecord record) {
        if (record instanceof LogRecord.Numbered numbered) {
            byte[] entry = numbered.seq() == 1 ? resolveFirstEntry(numbered.entry()) : numbered.entry();
            if (numbered.seq() == getCommittedSeq() + 1) {
                appendVersion(numbered.seq(), entry);
                conflicts.addRecord(
                        logIndex, numbered.seq() == 1 ? new LogRecord.Creation(documentId, 0, entry) : numbered);
            } else {
                requireEntry(numbered.seq(), entry);
            }
        } else if (record instanceof LogRecord.ClientClosure closure) {
            closedClients.add(closure.client());
            checkRejection(closure.client(), closure.finalRecord().lastClientSeq());
        } else {
            conflicts.addRecord(logIndex, record);
            if (!frozen
                    && record instanceof LogRecord.Freeze freeze
                    && freeze.stamp().user().equals(STRICT_SIGNER)) {
                if (hasPendingCheck()) {
                    throw createViolation("was frozen before the check of an entry");
                }
                frozenStrictly = true;
            }
            frozen |= record instanceof LogRecord.Freeze;
            deleted |= record instanceof LogRecord.Deletion;
        }
    }

    /** Checks an entry that a user has received. */
    public void checkEntry(long seq, byte[] entry) {
        requireEntry(seq, entry);
        revealedSeq = Math.max(revealedSeq, seq);
    }

    /** Checks a version that a user has received or computed. */
    public void checkContent(long seq, Delta content) {
        if (!getContent(seq).toDelta().equals(content)) {
            throw createViolation("has another content at seq=%d than %s".formatted(seq, content));
        }
        revealedSeq = Math.max(revealedSeq, seq);
    }

    /** Checks the number that an author was given for {@code editId}. */
    public void checkAcknowledgement(EditId editId, long seq) {
        if (!Objects.equals(seqsByEdit.get(editId), seq)) {
            throw createViolation(
                    "has %s at seq=%s, but acknowledged seq=%d".formatted(editId, seqsByEdit.get(editId), seq));
        }
        revealedSeq = Math.max(revealedSeq, seq);
    }

    /** Checks that no edit of {@code client} after {@code lastClientSeq} is committed or can ever be. */
    public void checkRejection(ClientKey client, long lastClientSeq) {
        if (!closedClients.contains(client) || getLastClientSeq(client) != lastClientSeq) {
            throw createViolation("rejected %s after lastClientSeq=%d, but has clientSeq=%d and closed=%b"
                    .formatted(client, lastClientSeq, getLastClientSeq(client), closedClients.contains(client)));
        }
    }

    /** Checks that the freeze of which a user has learned is committed. */
    public void checkFreeze() {
        if (!frozen) {
            throw createViolation("was reported as frozen before its freeze committed");
        }
    }

    /** Checks that the deletion of which a user has learned is committed. */
    public void checkDeletion() {
        if (!deleted) {
            throw createViolation("was reported as deleted before its deletion committed");
        }
        deletionRevealed = true;
    }

    /** Checks the latest version against what the authors of the committed edits meant. */
    public void checkIntents() {
        IntentCheck.checkText(documentId, getContent(getCommittedSeq()).getText(), committedIntents);
    }

    public boolean hasHadConflicts() {
        return conflicts.hasMarks();
    }

    /** Returns whether a committed entry awaits its check. */
    public boolean hasPendingCheck() {
        return !deleted && conflicts.hasPendingCheck();
    }

    /** Checks the stored conflicts against the entries, and returns how many are open. */
    public int checkConflicts() {
        return deleted ? 0 : conflicts.checkMarks(frozenStrictly);
    }

    /** Returns a hash of the log, on which two runs of one seed must agree. */
    public int computeHash() {
        return versions.stream()
                .map(version -> Arrays.hashCode(version.entry()))
                .toList()
                .hashCode();
    }

    /** Returns entry 1 as users receive it: with its content instead of a reference. */
    private byte[] resolveFirstEntry(byte[] storedEntry) {
        Entry entry = Entry.readFrom(new ByteReader(storedEntry));
        StagedContent staged = StagedContent.parseStoredDelta(entry.delta());
        return staged == null
                ? storedEntry
                : entry.withDelta(uploads.joinParts(staged)).toBytes();
    }

    private void appendVersion(long seq, byte[] encodedEntry) {
        if (frozen || deleted) {
            throw createViolation(
                    "committed seq=%d, although frozen=%b and deleted=%b".formatted(seq, frozen, deleted));
        }
        Entry entry = Entry.readFrom(new ByteReader(encodedEntry));
        Delta delta = DeltaCodec.decode(entry.delta());
        if (seq == 1) {
            Document content = Document.fromContent(delta);
            committedIntents.add(new EditIntent(content.getText(), "", content.getText()));
            versions.add(new Version(encodedEntry, content, clock.getAsLong()));
            return;
        }
        var client = new ClientKey(entry.user(), entry.clientId());
        var editId = new EditId(client, entry.clientSeq());
        SubmittedEdit edit = submittedEdits.get(editId);
        if (edit == null || entry.clientSeq() != getLastClientSeq(client) + 1 || closedClients.contains(client)) {
            throw createViolation("committed %s at seq=%d, although submitted=%b, lastClientSeq=%d and closed=%b"
                    .formatted(editId, seq, edit != null, getLastClientSeq(client), closedClients.contains(client)));
        }
        Document content = getContent(getCommittedSeq()).createSnapshot();
        content.apply(delta);
        versions.add(new Version(encodedEntry, content, Math.min(edit.startNanos(), clock.getAsLong())));
        lastClientSeqs.put(client, entry.clientSeq());
        seqsByEdit.put(editId, seq);
        committedIntents.addAll(edit.intents());
    }

    private void requireEntry(long seq, byte[] entry) {
        if (!Arrays.equals(getVersion(seq).entry(), entry)) {
            throw createViolation("has two different entries at seq=" + seq);
        }
    }

    private Version getVersion(long seq) {
        if (seq < 1 || seq > getCommittedSeq()) {
            throw createViolation("used seq=%d, although committedSeq=%d".formatted(seq, getCommittedSeq()));
        }
        return versions.get((int) seq - 1);
    }

    private long getLastClientSeq(ClientKey client) {
        return lastClientSeqs.getOrDefault(client, 0L);
    }

    private AssertionError createViolation(String problem) {
        return new AssertionError("document=" + documentId + " " + problem);
    }
}
