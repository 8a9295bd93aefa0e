package dev.lattice.sequencer.document;

import dev.lattice.ot.Document;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.BufferedDocument;
import dev.lattice.store.ClientKey;
import dev.lattice.store.ClientRecord;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.DocumentVersion;
import dev.lattice.store.LogRecord;
import dev.lattice.store.VersionSeries;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Puts the edits of one active document in order: deduplicates each, transforms it, validates it and appends it.
 *
 * <p>Submissions are taken one at a time. The queue is <em>paused</em> while the content loads, while a costly edit is
 * prepared on another thread, and briefly after a <em>slice</em> of 2 ms or of {@code maxInlineCost}, so that other documents get their turn. A
 * client whose row is being read, or whose late edit is being rebased, waits by itself.
 */
final class DocumentSequencer {
    /** About a second of one thread, during which the document's other edits wait. */
    private static final long MAX_BACKGROUND_COST = 100_000_000;

    private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int MAX_RECENT_VERSION_COUNT = 4;
    private static final int REFUSAL_COST = 16;
    private static final int MIN_LOGGED_REWRITTEN_BYTES = 4096;

    private final DocumentLog log;
    private final EventLoop loop;
    private final SequencerSettings settings;
    private final ClusterLevel clusterLevel;
    private final SubmissionQueue queue;
    private final LateEditRebaser rebaser;
    private final LoopShares loopShares;
    private final Runnable onGrowth;
    private final ClientTable clients = new ClientTable();
    private final RecentEntries recentEntries;
    private final EditRecorder recorder;

    /** They share all but the edited leaves with {@link #content}, and spare a conflict check the read of a snapshot. */
    private final ArrayDeque<DocumentVersion> recentVersions = new ArrayDeque<>(MAX_RECENT_VERSION_COUNT);

    private @Nullable BufferedDocument content;
    private boolean paused = true;
    private boolean draining;

    /** Leaves out transformations, whose estimate grows with a client's lag although their time hardly does. */
    private long costSinceYield;

    private long nanosSinceYield;

    /** The latest restore that this object has appended, or 0. An edit that precedes earlier ones is too far behind. */
    private long lastRestoreSeq;

    /** {@code onGrowth} runs after the load and after each append. */
    DocumentSequencer(
            DocumentLog log,
            EventLoop loop,
            SequencerSettings settings,
            ClusterLevel clusterLevel,
            ByteBudget waitingBytes,
            LoopShares loopShares,
            Runnable onGrowth) {
        this.log = log;
        this.loop = loop;
        this.settings = settings;
        this.clusterLevel = clusterLevel;
        this.queue = new SubmissionQueue(waitingBytes, log.getBudget(), settings);
        this.rebaser = new LateEditRebaser(log, loop, queue, settings);
        this.loopShares = loopShares;
        this.onGrowth = onGrowth;
        this.recorder = new EditRecorder(log, clusterLevel);
        this.recentEntries = new RecentEntries(log.getAssignedSeq(), settings.maxTransformEntries());
    }

    /**
     * Loads the content, from {@code base} instead of a snapshot if there is one. The log must have no uncommitted edit.
     * After a failure the sequencer must be discarded.
     */
    void loadContent(@Nullable DocumentVersion base, Consumer<Failure> onFailure) {
        record Loaded(List<DocumentVersion> versions, Map<ClientKey, ClientRecord> clients) {}
        long seq = log.getCommittedSeq();
        ClientKey firstClient = queue.getFirstClient();
        boolean expectsChecks = expectsChecks();
        Function<DocumentReader, Loaded> query = reader -> {
            List<DocumentVersion> versions = expectsChecks
                    ? VersionSeries.readVersions(
                            reader, base == null ? reader.readNearestVersion(seq, null) : base, seq)
                    : List.of(new DocumentVersion(seq, reader.readContent(seq, base)));
            // The rope caches its checksums, so later calls on the event loop hash only what was edited.
            versions.get(versions.size() - 1).content().getChecksum();
            Map<ClientKey, ClientRecord> loadedClients = new LinkedHashMap<>(reader.readOverlayClients());
            // A separate read would wait behind the loads of other documents a second time.
            if (firstClient != null && isValidClient(firstClient)) {
                loadedClients.computeIfAbsent(firstClient, reader::readStoredClient);
            }
            return new Loaded(versions, loadedClients);
        };
        Consumer<Loaded> onLoaded = loaded -> {
            recentVersions.addAll(loaded.versions());
            content = new BufferedDocument(recentVersions.getLast().content().createSnapshot());
            loaded.clients().forEach((key, record) -> updateClient(clients.addClient(key), record));
            resumeQueue();
            onGrowth.run();
        };
        if (base == null) {
            String user = firstClient == null ? Job.NO_USER : firstClient.user();
            ContentLoader.loadContent(
                    log,
                    Job.createUnmetered(user),
                    TaskClass.SMALL_LOAD,
                    TaskClass.SEQUENCING,
                    query,
                    onLoaded,
                    onFailure);
        } else {
            // Only the latest entries are replayed, so the document need not wait behind large loads.
            log.getTasks().readCommitted(TaskClass.LOOKUP, query, onLoaded, onFailure);
        }
    }

    void submitEdit(Submission submission) {
        if (!queue.tryAdmit(submission)) {
            submission.listener().onFailure(Failures.createOverloaded("too many edits are waiting"));
        } else if (draining || !canSequence() || queue.hasOtherSubmission()) {
            queue.addSubmission(submission);
            drainQueue();
        } else {
            sequenceFrom(submission);
        }
    }

    /** Fails the queued submissions. Those that wait for a background task fail when it returns. */
    void failQueuedSubmissions(Failure failure) {
        for (Submission submission = queue.pollSubmission(); submission != null; submission = queue.pollSubmission()) {
            queue.releaseSubmission(submission).onFailure(failure);
        }
    }

    /** Returns a copy of the content at {@link DocumentLog#getAssignedSeq}, or null while it loads. */
    @Nullable
    Document copyContent() {
        return content == null ? null : content.createSnapshot();
    }

    boolean isLoading() {
        return content == null;
    }

    /** Returns whether the store and the overlay hold everything that a successor of this sequencer would need. */
    boolean isIdle() {
        return !paused && !draining && queue.isIdle() && log.getUncommittedCount() == 0;
    }

    long estimateHeapBytes() {
        long contentBytes = content == null ? 0 : content.estimateHeapBytes();
        return 2048 + contentBytes + recentEntries.estimateHeapBytes() + clients.estimateHeapBytes();
    }

    /** Drops the deltas through {@code seq}, and what is known of clients that were last heard before {@code cutoffNanos}. */
    void removeOldState(long seq, long cutoffNanos) {
        // A background preparation reads the recent entries.
        if (!paused) {
            recentEntries.dropEntriesThrough(seq);
            clients.removeUnusedState(log, recentEntries, cutoffNanos);
            // A version costs the copy of each edited leaf, which only a conflict check repays.
            if (expectsChecks()) {
                addRecentVersion(Objects.requireNonNull(content));
            } else {
                recentVersions.clear();
            }
        }
    }

    List<DocumentVersion> listRecentVersions() {
        return List.copyOf(recentVersions);
    }

    private boolean expectsChecks() {
        return recorder.hasSeveralClients()
                || log.getCommittedHead().conflicts().reportedSeq() > 0;
    }

    private void addRecentVersion(BufferedDocument current) {
        while (recentVersions.size() >= MAX_RECENT_VERSION_COUNT) {
            recentVersions.remove();
        }
        recentVersions.add(new DocumentVersion(recentEntries.getHeadSeq(), current.createSnapshot()));
    }

    private void resumeQueue() {
        paused = false;
        costSinceYield = 0;
        nanosSinceYield = 0;
        drainQueue();
    }

    void drainQueue() {
        if (!draining && canSequence()) {
            sequenceFrom(queue.pollSubmission());
        }
    }

    private boolean canSequence() {
        return !paused && !log.areEditsHeld();
    }

    /** Takes {@code first} and then the queued submissions, until none is left, the queue pauses or the slice ends. */
    private void sequenceFrom(@Nullable Submission first) {
        draining = true;
        long startNanos = loop.getNanoTime();
        for (Submission submission = first; submission != null; ) {
            takeSubmission(submission);
            long nowNanos = loop.getNanoTime();
            nanosSinceYield += nowNanos - startNanos;
            startNanos = nowNanos;
            if (!paused && (nanosSinceYield > SLICE_NANOS || costSinceYield > settings.maxInlineCost())) {
                paused = true;
                loop.schedule(EventLoop.YIELD_NANOS, this::resumeQueue);
            }
            submission = canSequence() && !queue.isIdle() ? queue.pollSubmission() : null;
        }
        draining = false;
    }

    private void takeSubmission(Submission submission) {
        costSinceYield += REFUSAL_COST;
        ClientState client = clients.getClient(submission.client());
        if (client == null) {
            loadClient(submission);
        } else if (client.record == null || client.isRebasing) {
            client.waitingSubmissions.add(submission);
        } else {
            sequenceEdit(submission, client, client.record);
        }
    }

    private void loadClient(Submission submission) {
        ClientKey key = submission.client();
        if (!isValidClient(key)) {
            queue.releaseSubmission(submission)
                    .onFailure(Failures.createPermanent(ErrorCode.MALFORMED_REQUEST, "clientId or user is not valid"));
            return;
        }
        ClientState client = clients.addClient(key);
        client.waitingSubmissions.add(submission);
        log.getTasks()
                .readStoredClient(
                        key,
                        record -> {
                            client.record = record;
                            client.lastUsedAtNanos = loop.getNanoTime();
                            resumeClient(client);
                        },
                        failure -> {
                            clients.removeClient(key);
                            client.waitingSubmissions.forEach(
                                    waiting -> queue.releaseSubmission(waiting).onFailure(failure));
                        });
    }

    private static boolean isValidClient(ClientKey key) {
        return Limits.isValidClientId(key.clientId()) && key.user().length() <= Limits.MAX_USER_LENGTH;
    }

    private void resumeClient(ClientState client) {
        queue.returnSubmissions(client.waitingSubmissions);
        client.waitingSubmissions.clear();
        drainQueue();
    }

    private void sequenceEdit(Submission submission, ClientState client, ClientRecord record) {
        long clientSeq = submission.clientSeq();
        long baseSeq = submission.baseSeq();
        client.lastUsedAtNanos = loop.getNanoTime();
        if (clientSeq >= 1 && clientSeq <= record.lastClientSeq()) {
            queue.releaseSubmission(submission).onDuplicate(record);
        } else if (record.rejection() != null) {
            reportRejection(submission, record, record.rejection(), false);
        } else if (clientSeq > record.lastClientSeq() + 1) {
            refuseEdit(submission, Submission.Refusal.CLIENT_SEQ_GAP);
        } else if (!submission.canFollow(log.getAssignedSeq())) {
            refuseEdit(submission, Submission.Refusal.CHANGED_VERSION);
        } else if (!canAppend()) {
            refuseForBacklog(submission);
        } else if (log.isFreezeAppended()) {
            closeClient(submission, client, createFrozenRejection());
        } else if (clientSeq < 1 || baseSeq < 1) {
            String message = "clientSeq=" + clientSeq + " and baseSeq=" + baseSeq + " must be positive";
            closeClient(submission, client, new ClientRecord.Rejection(ErrorCode.MALFORMED_REQUEST, message));
        } else if (baseSeq > log.getCommittedSeq()) {
            // A deposed owner may be the one that is behind, but then its closure record never commits.
            String message = "baseSeq=" + baseSeq + " exceeds the document's seq=" + log.getCommittedSeq();
            closeClient(submission, client, new ClientRecord.Rejection(ErrorCode.FUTURE_SEQ, message));
        } else if (baseSeq < lastRestoreSeq && submission.isRestore()) {
            refuseEdit(submission, Submission.Refusal.CONCURRENT_RESTORE);
        } else if (baseSeq >= record.lastSeq()) {
            transformEdit(submission, client, null);
        } else if (submission.pipelined()
                && client.bridge != null
                && client.bridge.coversEntriesAfter(baseSeq, recentEntries)) {
            transformEdit(submission, client, client.bridge);
        } else {
            refuseEdit(submission, Submission.Refusal.MISSING_BRIDGE);
        }
    }

    private void transformEdit(Submission submission, ClientState client, @Nullable Bridge bridge) {
        if (!recentEntries.containsEntriesAfter(submission.baseSeq())) {
            handleLateEdit(submission, client);
            return;
        }
        long timeMillis = log.getStampClock().getTimeMillis();
        var preparation = new EditPreparation(
                submission,
                bridge,
                recentEntries,
                Objects.requireNonNull(content),
                timeMillis,
                Math.max(
                        Feature.getMaxSchemaVersion(clusterLevel.getLevel()),
                        log.getCommittedHead().schemaVersion()));
        String user = submission.client().user();
        var meter = new EditMeter(Math.min(settings.maxInlineCost(), loopShares.getRemainingCost(user)));
        EditPreparation.Result result = preparation.prepareEdit(settings.maxInlineCost(), meter);
        loopShares.addCost(user, meter.getCost());
        costSinceYield += meter.getCost();
        if (!(result instanceof EditPreparation.TooCostly)) {
            finishEdit(submission, client, result);
            return;
        }
        paused = true;
        EditPreparation backgroundPreparation = preparation.copyContent();
        Job job = Objects.requireNonNullElseGet(submission.listener().findJob(), () -> Job.createUnmetered(user));
        log.getTasks()
                .runInBackground(
                        job,
                        TaskClass.SEQUENCING,
                        () -> prepareCostlyEdit(backgroundPreparation, job),
                        backgroundResult -> {
                            if (!canAppend()) {
                                refuseForBacklog(submission);
                            } else if (log.isFreezeAppended()) {
                                closeClient(submission, client, createFrozenRejection());
                            } else {
                                finishEdit(submission, client, backgroundResult);
                            }
                            resumeAfterCostlyEdit(user);
                        },
                        failure -> {
                            queue.releaseSubmission(submission).onFailure(failure);
                            resumeAfterCostlyEdit(user);
                        });
    }

    /** Other users' edits go first, so they wait for one costly edit of {@code user}, and not for all that are queued. */
    private void resumeAfterCostlyEdit(String user) {
        queue.postponeSubmissions(user);
        resumeQueue();
    }

    private static EditPreparation.Result prepareCostlyEdit(EditPreparation preparation, Job job) {
        EditPreparation.Result result = preparation.prepareEdit(MAX_BACKGROUND_COST, new EditMeter(job));
        if (result instanceof EditPreparation.Accepted accepted) {
            accepted.content().createSnapshot().getChecksum();
        }
        return result;
    }

    private void finishEdit(Submission submission, ClientState client, EditPreparation.Result result) {
        if (result instanceof EditPreparation.Accepted accepted) {
            long seq = log.getAssignedSeq() + 1;
            log.appendAuthorName(
                    submission.client().user(), submission.listener().getAuthorName());
            appendFormatCost(accepted);
            recorder.appendEdit(submission, accepted);
            content = accepted.content();
            if (RestoreClientId.isRestore(submission.client().clientId())) {
                lastRestoreSeq = seq;
            }
            recentEntries.addEntry(accepted.delta(), accepted.entry().length);
            updateClient(client, new ClientRecord(submission.clientSeq(), seq, null));
            clients.setBridge(client, accepted.bridge());
            onGrowth.run();
            queue.releaseSubmission(submission).onAppended(seq);
        } else if (result instanceof EditPreparation.Invalid invalid) {
            closeClient(submission, client, invalid.rejection());
        } else {
            handleLateEdit(submission, client);
        }
    }

    private void appendFormatCost(EditPreparation.Accepted accepted) {
        // A run has at least one character.
        long rewrittenBytes = Math.min(
                accepted.content().getFormatBytes(),
                2L * Schema.FORMAT_BYTES_PER_RUN * accepted.delta().getFormattedLength());
        if (rewrittenBytes >= MIN_LOGGED_REWRITTEN_BYTES) {
            log.appendRecord(new LogRecord.FormatCost(log.getDocumentId(), rewrittenBytes));
        }
    }

    /** Brings an edit that is too far behind up to the committed head, off the event loop, and queues it again. */
    private void handleLateEdit(Submission submission, ClientState client) {
        if (submission.baseSeq() < Objects.requireNonNull(client.record).lastSeq()) {
            // History cannot rebuild a bridge. The resend will follow the client's last edit, and so need none.
            refuseEdit(submission, Submission.Refusal.MISSING_BRIDGE);
        } else if (!rebaser.tryAdmit(submission, loop.getNanoTime())) {
            refuseEdit(submission, Submission.Refusal.BASE_TOO_OLD);
        } else {
            client.isRebasing = true;
            rebaser.rebaseEdit(submission, client, rebased -> {
                client.isRebasing = false;
                if (rebased != null) {
                    client.waitingSubmissions.add(0, rebased);
                }
                resumeClient(client);
            });
        }
    }

    private ClientRecord.Rejection createFrozenRejection() {
        return new ClientRecord.Rejection(
                ErrorCode.DOCUMENT_FROZEN, "The document is frozen for signing at seq=" + log.getAssignedSeq());
    }

    private void closeClient(Submission submission, ClientState client, ClientRecord.Rejection rejection) {
        ClientRecord record = Objects.requireNonNull(client.record);
        var finalRecord = new ClientRecord(record.lastClientSeq(), record.lastSeq(), rejection);
        log.appendRecord(new LogRecord.ClientClosure(log.getDocumentId(), submission.client(), finalRecord));
        updateClient(client, finalRecord);
        clients.setBridge(client, null);
        reportRejection(submission, finalRecord, rejection, true);
    }

    /** A closure that is reported before it commits could be lost in a failover, and a delayed duplicate then apply. */
    private void reportRejection(
            Submission submission, ClientRecord finalRecord, ClientRecord.Rejection rejection, boolean isCause) {
        Submission.Listener listener = queue.releaseSubmission(submission);
        log.awaitCommit(() -> listener.onRejected(finalRecord, rejection, isCause), listener::onFailure);
    }

    private void updateClient(ClientState client, ClientRecord record) {
        client.record = record;
        client.recordPosition = log.getRecordPosition();
    }

    private boolean canAppend() {
        // An entry can have a second record, such as its provenance or its author's name.
        return log.getAssignedSeq() - log.getCommittedSeq() < settings.maxTransformEntries()
                && log.getUncommittedCount() < 2 * settings.maxTransformEntries()
                && log.getUncommittedBytes() < MAX_UNCOMMITTED_BYTES
                && log.canAppend();
    }

    private void refuseEdit(Submission submission, Submission.Refusal refusal) {
        queue.releaseSubmission(submission).onRefused(refusal);
    }

    private void refuseForBacklog(Submission submission) {
        queue.releaseSubmission(submission).onFailure(Failures.createBacklogFull());
    }
}
