package dev.lattice.archive;

import dev.lattice.archive.cluster.ClusterSource;
import dev.lattice.archive.cluster.RetryTimeoutException;
import dev.lattice.log.LogEntry;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.sequencer.admin.LogAnswer;
import dev.lattice.sequencer.admin.LogPage;
import dev.lattice.store.DocumentValue;
import dev.lattice.store.LogRecord;
import dev.lattice.store.RecordTimes;
import dev.lattice.store.StoredDocument;
import dev.lattice.store.StoredThread;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Shard logs in memory on a manual clock, and a model of what their documents were at every time. */
final class FakeCluster implements ClusterSource, InstantSource {
    static final ClusterConfig CONFIG = new ClusterConfig(42, 3);
    static final String DELETED = "deleted";

    static final class Shard {
        final List<LogRecord> records = new ArrayList<>();
        final List<byte[]> payloads = new ArrayList<>();
        String owner = "first";
        long recoveryEpoch;

        /** The entries through this index are no longer retained. */
        int expiredIndex;

        /** Only the other replicas retain the entries through this index. */
        int copiedIndex;
    }

    final List<Shard> shards =
            Stream.generate(Shard::new).limit(CONFIG.shardCount()).toList();
    final List<StoredRevocation> revocations = new ArrayList<>();
    final Set<String> silentNodeIds = new HashSet<>();
    boolean isReceivingLog;
    int maxPageEntryCount = Integer.MAX_VALUE;
    int shardReadCount;

    /** If false, a record has no time unless it is an entry or a freeze, as in release 0.5.0. */
    boolean datesRecords = true;

    /** A step of every sequencer's clock. */
    Duration clockOffset = Duration.ZERO;

    /** Each document's text, or {@link #DELETED}, from each time on. */
    final NavigableMap<Long, Map<String, String>> textsByMillis = new TreeMap<>(Map.of(0L, Map.of()));

    /** The version names, comment threads and conflicts, by document ID and kind, from each time on. */
    final NavigableMap<Long, Map<String, String>> annotationsByMillis = new TreeMap<>(Map.of(0L, Map.of()));

    private volatile long nowMillis = Instant.parse("2027-01-07T00:00:00Z").toEpochMilli();

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(nowMillis);
    }

    synchronized void advanceClock(Duration duration) {
        nowMillis += duration.toMillis();
    }

    Map<String, String> getTexts() {
        return textsByMillis.lastEntry().getValue();
    }

    /** Creates the document if it is absent, and otherwise inserts {@code text} at its start. */
    void typeText(String documentId, String text) {
        long seq = 1
                + getShard(documentId).records.stream()
                        .filter(record -> record instanceof LogRecord.Numbered
                                && record.documentId().equals(documentId))
                        .count();
        byte[] delta = DeltaCodec.encode(Delta.insertAt(0, seq == 1 ? text + "\n" : text));
        byte[] entry = new Entry("user", "client", seq, nowMillis + 1 + clockOffset.toMillis(), delta).toBytes();
        appendRecord(
                seq == 1 ? new LogRecord.Creation(documentId, 7, entry) : new LogRecord.Edit(documentId, seq, entry));
    }

    void appendRecord(LogRecord record) {
        getShard(record.documentId()).records.add(record);
        getShard(record.documentId())
                .payloads
                .add(datesRecords ? RecordTimes.encodeRecord(record, nowMillis + 1) : record.encode());
        updateModel();
    }

    /** Changes what users read without a new {@code seq}. {@code kind} is from 0 to 2. */
    void annotateDocument(String documentId, int kind) {
        var thread = new CommentThread(1, CommentThread.SHARED, nowMillis, 0, 1, false, List.of());
        appendRecord(
                switch (kind) {
                    case 0 ->
                        new LogRecord.VersionName(documentId, 1, "name-" + nowMillis, new RequestKey(0, nowMillis));
                    case 1 ->
                        new LogRecord.CommentThreads(documentId, List.of(new StoredThread(thread, 1, "", List.of())));
                    default ->
                        new LogRecord.DisputeCheckpoint(
                                documentId, Long.toString(nowMillis).getBytes(StandardCharsets.UTF_8));
                });
    }

    /** Continues a shard in a new recovery epoch, without up to two edits at its end. */
    void forceRecovery(Shard shard) {
        for (int count = 0;
                count < 2
                        && !shard.records.isEmpty()
                        && shard.records.get(shard.records.size() - 1) instanceof LogRecord.Edit;
                count++) {
            shard.records.remove(shard.records.size() - 1);
            shard.payloads.remove(shard.payloads.size() - 1);
        }
        shard.expiredIndex = Math.min(shard.expiredIndex, shard.records.size());
        shard.copiedIndex = Math.min(shard.copiedIndex, shard.records.size());
        shard.recoveryEpoch++;
        updateModel();
    }

    Shard getShard(String documentId) {
        return shards.get(ClusterConfig.getShard(documentId, CONFIG.shardCount()));
    }

    @Override
    public ClusterConfig getConfig() {
        return CONFIG;
    }

    @Override
    public boolean isRestoreIncomplete() {
        return false;
    }

    @Override
    public List<StoredRevocation> listRevocations() {
        return List.copyOf(revocations);
    }

    @Override
    public String getOwner(int shard) {
        return shards.get(shard).owner;
    }

    @Override
    public List<Long> readRecoveryEpochs() {
        return shards.stream().map(shard -> shard.recoveryEpoch).toList();
    }

    @Override
    public LogAnswer readLog(String nodeId, AdminRequest.FollowLog request) {
        if (silentNodeIds.contains(nodeId)) {
            throw new IllegalStateException("nodeId=" + nodeId + " does not answer");
        }
        return new LogAnswer(
                request.cursors().stream()
                        .map(cursor -> readPage(cursor, shards.get(cursor.shard()).copiedIndex))
                        .toList(),
                nowMillis + clockOffset.toMillis(),
                false);
    }

    @Override
    public boolean isReceivingLog(String nodeId) {
        return isReceivingLog;
    }

    @Override
    public List<String> listReplicas(int shard) {
        return List.of(getOwner(shard), "unreachable", "follower");
    }

    @Override
    public Optional<LogPage> readRetainedLog(String nodeId, AdminRequest.LogCursor cursor, int maxBytes) {
        if (!nodeId.equals("follower")) {
            throw new IllegalStateException("nodeId=" + nodeId + " does not answer");
        }
        return Optional.of(readPage(cursor, 0))
                .filter(page -> page.recoveryEpoch() == cursor.recoveryEpoch() && page.afterIndex() == cursor.index())
                .map(page -> new LogPage(
                        page.shard(),
                        page.recoveryEpoch(),
                        page.afterIndex(),
                        page.lastIndex(),
                        false,
                        page.entries()));
    }

    @Override
    public ShardRead readShard(int shard, long minIndex, ValueSink sink) throws IOException, InterruptedException {
        List<LogRecord> records = List.copyOf(shards.get(shard).records);
        if (silentNodeIds.contains(getOwner(shard)) || records.size() < minIndex) {
            throw new RetryTimeoutException(shard, new IOException("No answer"));
        }
        shardReadCount++;
        // The store lags behind the committed log.
        long appliedIndex = Math.max(minIndex, records.size() - 1);
        Map<String, StoredDocument> documents = new TreeMap<>();
        for (int index = 1; index <= appliedIndex; index++) {
            LogRecord record = records.get(index - 1);
            documents
                    .computeIfAbsent(record.documentId(), id -> new StoredDocument(id, value -> () -> value))
                    .applyEntries(List.of(new LogEntry(1, index, record.encode())));
        }
        sink.startAttempt();
        for (StoredDocument document : documents.values()) {
            for (KeyValue value : document.streamValues().toList()) {
                sink.visitValue(new DocumentValue(document.getDocumentId(), value));
            }
        }
        return new ShardRead(new TreeMap<>(Map.of("", appliedIndex)), List.of());
    }

    private LogPage readPage(AdminRequest.LogCursor cursor, int copiedIndex) {
        Shard shard = shards.get(cursor.shard());
        int commitIndex = shard.records.size();
        long afterIndex = cursor.recoveryEpoch() == shard.recoveryEpoch
                        && cursor.index() >= Math.max(copiedIndex, shard.expiredIndex)
                ? cursor.index()
                : commitIndex;
        long lastIndex = Math.min(commitIndex, afterIndex + maxPageEntryCount);
        var entries = new ByteWriter();
        for (long index = afterIndex + 1; index <= lastIndex; index++) {
            LogPage.writeEntry(entries, new LogEntry(1, index, shard.payloads.get((int) index - 1)));
        }
        return new LogPage(
                cursor.shard(),
                shard.recoveryEpoch,
                afterIndex,
                lastIndex,
                lastIndex == commitIndex,
                entries.toByteArray());
    }

    private void updateModel() {
        Map<String, String> texts = new TreeMap<>();
        Map<String, String> annotations = new TreeMap<>();
        shards.stream().flatMap(shard -> shard.records.stream()).forEach(record -> {
            if (record instanceof LogRecord.Numbered numbered) {
                Delta delta = DeltaCodec.decode(
                        Entry.readFrom(new ByteReader(numbered.entry())).delta());
                texts.merge(record.documentId(), delta.getComponent(0).text(), (earlier, later) -> later + earlier);
            } else if (record instanceof LogRecord.Deletion) {
                texts.put(record.documentId(), DELETED);
            } else if (record instanceof LogRecord.VersionName name) {
                annotations.put(record.documentId() + "/name", name.name());
            } else if (record instanceof LogRecord.CommentThreads comments) {
                annotations.put(
                        record.documentId() + "/thread",
                        comments.threads().get(0).toString());
            } else if (record instanceof LogRecord.DisputeCheckpoint checkpoint) {
                annotations.put(record.documentId() + "/conflicts", Arrays.toString(checkpoint.bytes()));
            }
        });
        advanceClock(Duration.ofMillis(1));
        textsByMillis.put(nowMillis, texts);
        annotationsByMillis.put(nowMillis, annotations);
        advanceClock(Duration.ofMillis(1));
    }
}
