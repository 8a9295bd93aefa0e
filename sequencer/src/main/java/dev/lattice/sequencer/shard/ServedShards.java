package dev.lattice.sequencer.shard;

import dev.lattice.log.LogEntry;
import dev.lattice.log.LogEnvironment;
import dev.lattice.log.ReplicatedLog;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.BackgroundExecutor;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.MemoryBudget;
import dev.lattice.runtime.budget.TaskQueue;
import dev.lattice.runtime.health.StallMeter;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import io.micrometer.core.instrument.Gauge;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The shards that this node serves, and the resources that their documents share. */
public final class ServedShards {
    final EventLoop loop;
    final KeyValueStore store;
    final ReplicatedLog log;
    final SequencerMetrics metrics;
    final ClusterConfig config;
    final SequencerSettings settings;
    final StandbyDocuments standbyDocuments;
    final IdCache idCache = new IdCache(this);
    final MemoryBudget budget;
    final StallMeter stalls;
    private final StampClock stampClock;
    private final ImportCredits importCredits;
    private final Map<TaskClass, TaskQueue> taskQueues = new EnumMap<>(TaskClass.class);
    private final @Nullable ServedShard[] shards;

    Consumer<String> recentCommitListener = documentId -> {};

    public ServedShards(
            LogEnvironment environment,
            ReplicatedLog log,
            ClusterConfig config,
            SequencerSettings settings,
            SequencerMetrics metrics) {
        this.loop = environment.loop();
        this.stampClock = new StampClock(loop);
        this.importCredits = new ImportCredits(loop);
        this.store = environment.store();
        this.log = log;
        this.metrics = metrics;
        this.config = config;
        this.settings = settings;
        this.shards = new ServedShard[config.shardCount()];
        BackgroundExecutor lowPriorityExecutor = environment.readExecutor().createLowPriorityExecutor();
        for (TaskClass taskClass : TaskClass.values()) {
            BackgroundExecutor executor = taskClass.isAwaited() ? environment.readExecutor() : lowPriorityExecutor;
            taskQueues.put(taskClass, new TaskQueue(loop, executor, taskClass.createPermits()));
        }
        budget = new MemoryBudget(settings.getBudgetBytes());
        Gauge.builder("lattice.sequencer.budget.bytes", budget, MemoryBudget::getUsedBytes)
                .description("Memory that users' requests have reserved")
                .register(environment.metrics());
        Gauge.builder("lattice.sequencer.open.documents", this, ServedShards::countOpenDocuments)
                .description("Documents with a subscription, a request or unapplied records")
                .register(environment.metrics());
        stalls = new StallMeter(loop);
        stalls.start();
        standbyDocuments = new StandbyDocuments(this, config.shardCount(), settings);
        standbyDocuments.scheduleRefresh();
    }

    public int getShardCount() {
        return shards.length;
    }

    public StampClock getStampClock() {
        return stampClock;
    }

    public ImportCredits getImportCredits() {
        return importCredits;
    }

    public MemoryBudget getBudget() {
        return budget;
    }

    /** Sets who receives the ID of each document that has a commit shortly before or after the start of an epoch. */
    public void setRecentCommitListener(Consumer<String> listener) {
        recentCommitListener = listener;
    }

    public void startServing(int shard, long epoch, List<LogEntry> unappliedEntries) {
        shards[shard] = new ServedShard(this, shard, epoch, unappliedEntries);
    }

    public void handleCommit(int shard, long commitIndex) {
        requireShard(shard).handleCommit(commitIndex);
    }

    public void handleApply(int shard, long appliedIndex) {
        requireShard(shard).handleApply(appliedIndex);
    }

    /** Stops serving the shard, calls {@code onStopped}, then fails everything that waits for the shard. */
    public void stopServing(int shard, Runnable onStopped) {
        ServedShard stoppedShard = requireShard(shard);
        shards[shard] = null;
        onStopped.run();
        stoppedShard.close();
    }

    /** Returns the epoch at which this node serves {@code shard}, or 0 if it does not. */
    public long getServingEpoch(int shard) {
        ServedShard servedShard = shards[shard];
        return servedShard == null ? 0 : servedShard.epoch;
    }

    public List<Integer> listShards() {
        return IntStream.range(0, shards.length)
                .filter(shard -> shards[shard] != null)
                .boxed()
                .toList();
    }

    /**
     * Loads the head of a document, which need not exist, and reads no snapshot. The {@link DocumentLog} stays valid after
     * {@code onOpened} only while it has a listener or an unfinished operation.
     */
    public void openDocument(String documentId, Consumer<DocumentLog> onOpened, Consumer<Failure> onFailure) {
        openDocument(documentId, TaskClass.LOOKUP, onOpened, onFailure);
    }

    /** Like {@link #openDocument(String, Consumer, Consumer)}, and reads the head in {@code taskClass}. */
    public void openDocument(
            String documentId, TaskClass taskClass, Consumer<DocumentLog> onOpened, Consumer<Failure> onFailure) {
        loadHead(
                documentId,
                taskClass,
                document -> {
                    if (document.isRestoring()) {
                        onFailure.accept(Failures.createRestoring(documentId));
                    } else {
                        onOpened.accept(document);
                    }
                },
                onFailure);
    }

    /**
     * Like {@link #openDocument}, but also opens a tombstone, and a document that lacks the last part of its restore. While
     * that part is logged but not applied, the head is unknown and the call fails retryably.
     */
    public void openForRestore(String documentId, Consumer<DocumentLog> onOpened, Consumer<Failure> onFailure) {
        loadHead(
                documentId,
                TaskClass.LOOKUP,
                document -> {
                    if (document.isRestoring() && document.isLastRestorationAppended()) {
                        onFailure.accept(Failures.createRestoring(documentId));
                    } else {
                        onOpened.accept(document);
                    }
                },
                failure -> {
                    if (failure.code() == ErrorCode.DOCUMENT_DELETED) {
                        int shard = ClusterConfig.getShard(documentId, config.shardCount());
                        onOpened.accept(requireShard(shard).getDocument(documentId));
                    } else {
                        onFailure.accept(failure);
                    }
                });
    }

    private void loadHead(
            String documentId, TaskClass taskClass, Consumer<DocumentLog> onOpened, Consumer<Failure> onFailure) {
        if (!Limits.isValidDocumentId(documentId)) {
            onFailure.accept(
                    Failures.createPermanent(ErrorCode.MALFORMED_REQUEST, "documentId is not a valid document ID"));
            return;
        }
        int shard = ClusterConfig.getShard(documentId, config.shardCount());
        ServedShard servedShard = shards[shard];
        if (servedShard == null) {
            onFailure.accept(Failures.createNotOwner(shard));
        } else {
            servedShard
                    .getDocument(documentId)
                    .open(
                            taskClass,
                            document -> {
                                if (document.getCommittedHead().stopped()) {
                                    resumeIfPossible(document);
                                    onFailure.accept(Failures.createStopped(documentId));
                                } else {
                                    resetLostNonce(document);
                                    onOpened.accept(document);
                                }
                            },
                            onFailure);
        }
    }

    /** Keeps a later owner from returning to the document's earlier generation. */
    private void resetLostNonce(DocumentLog document) {
        if (document.getCommittedHead().needsNonceReset()
                && document.getUncommittedCount() == 0
                && document.canAppend()) {
            document.appendRecord(new LogRecord.NonceReset(document.getDocumentId()));
        }
    }

    /** After an upgrade, a replica applies its held records with the document's next one, so this appends a no-op. */
    private static void resumeIfPossible(DocumentLog document) {
        document.getTasks()
                .readCommitted(
                        TaskClass.LOOKUP,
                        DocumentReader::canResume,
                        canResume -> {
                            if (canResume && document.isApplied(document.getRecordPosition()) && document.canAppend()) {
                                document.appendRecord(new LogRecord.UploadExpiry(document.getDocumentId()));
                            }
                        },
                        failure -> {});
    }

    /** Like {@link #openDocument}, but confirms the absence of a document with a quorum and reports it as a failure. */
    public void openExistingDocument(String documentId, Consumer<DocumentLog> onOpened, Consumer<Failure> onFailure) {
        openDocument(
                documentId,
                document -> {
                    if (document.getCommittedSeq() > 0) {
                        onOpened.accept(document);
                        return;
                    }
                    document.getTasks()
                            .confirmEpoch(
                                    () -> {
                                        if (document.getCommittedSeq() > 0) {
                                            onOpened.accept(document);
                                        } else {
                                            onFailure.accept(Failures.createNotFound(documentId));
                                        }
                                    },
                                    onFailure);
                },
                onFailure);
    }

    /** Returns {@code shard} if this node serves it and holds its lease. */
    @Nullable
    ServedShard findLeasedShard(int shard) {
        return shard < shards.length && shards[shard] != null && log.hasQuorum(shard) ? shards[shard] : null;
    }

    TaskQueue getTaskQueue(TaskClass taskClass) {
        return Objects.requireNonNull(taskQueues.get(taskClass));
    }

    private int countOpenDocuments() {
        return Arrays.stream(shards)
                .filter(Objects::nonNull)
                .mapToInt(ServedShard::getDocumentCount)
                .sum();
    }

    private ServedShard requireShard(int shard) {
        ServedShard servedShard = shards[shard];
        if (servedShard == null) {
            throw new IllegalStateException("The log reported an event of shard=" + shard + ", which is not served");
        }
        return servedShard;
    }
}
