package dev.lattice.archive;

import dev.lattice.archive.cluster.ClusterSource;
import dev.lattice.archive.cluster.RetryTimeoutException;
import dev.lattice.log.LogEntry;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.sequencer.admin.LogPage;
import dev.lattice.store.DocumentValue;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredDocument;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Shard logs in memory on a manual clock, and a model of what their documents were at every time. */
final class FakeCluster implements ClusterSource, InstantSource {
    static final ClusterConfig CONFIG = new ClusterConfig(42, 3);
    static final String DELETED = "deleted";

    static final class Shard {
        final List<LogRecord> records = new ArrayList<>();
        String owner = "first";
        long recoveryEpoch;

        /** The entries through this index are no longer retained. */
        int expiredIndex;
    }

    final List<Shard> shards =
            Stream.generate(Shard::new).limit(CONFIG.shardCount()).toList();
    final List<StoredRevocation> revocations = new ArrayList<>();
    final Set<String> silentNodeIds = new HashSet<>();
    int maxPageEntryCount = Integer.MAX_VALUE;
    int shardReadCount;

    /** Each document's text, or {@link #DELETED}, from each time on. */
    final NavigableMap<Long, Map<String, String>> textsByMillis = new TreeMap<>(Map.of(0L, Map.of()));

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
        byte[] entry = new Entry("user", "client", seq, nowMillis + 1, delta).toBytes();
        appendRecord(
                seq == 1 ? new LogRecord.Creation(documentId, 7, entry) : new LogRecord.Edit(documentId, seq, entry));
    }

    void appendRecord(LogRecord record) {
        getShard(record.documentId()).records.add(record);
        updateModel();
    }

    /** Continues a shard in a new recovery epoch, without up to two edits at its end. */
    void forceRecovery(Shard shard) {
        for (int count = 0;
                count < 2
                        && !shard.records.isEmpty()
                        && shard.records.get(shard.records.size() - 1) instanceof LogRecord.Edit;
                count++) {
            shard.records.remove(shard.records.size() - 1);
        }
        shard.expiredIndex = Math.min(shard.expiredIndex, shard.records.size());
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
    public List<LogPage> readLog(String nodeId, AdminRequest.FollowLog request) {
        if (silentNodeIds.contains(nodeId)) {
            throw new IllegalStateException("nodeId=" + nodeId + " does not answer");
        }
        return request.cursors().stream().map(this::readPage).toList();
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

    private LogPage readPage(AdminRequest.LogCursor cursor) {
        Shard shard = shards.get(cursor.shard());
        int commitIndex = shard.records.size();
        long afterIndex = cursor.recoveryEpoch() == shard.recoveryEpoch && cursor.index() >= shard.expiredIndex
                ? cursor.index()
                : commitIndex;
        long lastIndex = Math.min(commitIndex, afterIndex + maxPageEntryCount);
        var entries = new ByteWriter();
        for (long index = afterIndex + 1; index <= lastIndex; index++) {
            LogPage.writeEntry(
                    entries,
                    new LogEntry(1, index, shard.records.get((int) index - 1).encode()));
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
        shards.stream().flatMap(shard -> shard.records.stream()).forEach(record -> {
            if (record instanceof LogRecord.Numbered numbered) {
                Delta delta = DeltaCodec.decode(
                        Entry.readFrom(new ByteReader(numbered.entry())).delta());
                texts.merge(record.documentId(), delta.getComponent(0).text(), (earlier, later) -> later + earlier);
            } else if (record instanceof LogRecord.Deletion) {
                texts.put(record.documentId(), DELETED);
            }
        });
        advanceClock(Duration.ofMillis(1));
        textsByMillis.put(nowMillis, texts);
        advanceClock(Duration.ofMillis(1));
    }
}
