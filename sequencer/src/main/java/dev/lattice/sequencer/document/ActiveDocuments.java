package dev.lattice.sequencer.document;

import dev.lattice.ot.Document;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.CoarseTimers;
import dev.lattice.runtime.EventLoop;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.store.DocumentVersion;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The documents whose content is in memory. An edit activates its document, and so does a read that replays a long history. Over
 * {@code cacheBytes}, idle documents are evicted by the second-chance algorithm.
 */
public final class ActiveDocuments {
    /** Receives the number of edits of one document. */
    public interface LoadVisitor {
        void visitDocument(DocumentLog document, long editCount);
    }

    /** Bounds one pass on the event loop. */
    private static final int MAX_EVICTION_STEPS = 512;

    private static final long EVICTION_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long TIMER_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    final ClusterLevel clusterLevel;
    final CoarseTimers timers;
    private final EventLoop loop;
    private final SequencerSettings settings;
    private final ByteBudget waitingBytes;
    private final LoopShares loopShares;
    private final Map<DocumentLog, ActiveDocument> documents = new LinkedHashMap<>();
    private long heapBytes;
    private boolean evictionScheduled;

    public ActiveDocuments(
            EventLoop loop, SequencerSettings settings, ClusterLevel clusterLevel, MeterRegistry registry) {
        this.clusterLevel = clusterLevel;
        this.loop = loop;
        this.timers = new CoarseTimers(loop, TIMER_RESOLUTION_NANOS);
        this.settings = settings;
        this.waitingBytes = new ByteBudget(settings.maxWaitingBytes());
        this.loopShares = new LoopShares(loop);
        Gauge.builder("lattice.sequencer.active.documents", this, cache -> cache.documents.size())
                .description("Documents whose content is in memory")
                .register(registry);
        Gauge.builder("lattice.sequencer.active.bytes", this, cache -> cache.heapBytes)
                .description("Estimated heap of the documents in memory")
                .register(registry);
        Gauge.builder("lattice.sequencer.waiting.bytes", waitingBytes, ByteBudget::getReservedBytes)
                .description("Edits that wait for their document to load or for their turn")
                .register(registry);
    }

    /** Submits an edit to a document whose creation has committed. */
    public void submitEdit(DocumentLog log, Submission submission) {
        ActiveDocument document = documents.get(log);
        if (document != null) {
            document.sequencer.submitEdit(submission);
        } else if (heapBytes > settings.cacheBytes() + Math.max(settings.cacheBytes() / 4, 1 << 20)) {
            submission.listener().onFailure(Failures.createOverloaded("too many documents are being edited"));
        } else {
            document = addDocument(log);
            document.sequencer.submitEdit(submission);
            document.startLoading(log.findStandbyVersion());
        }
    }

    /** Starts to load an existing document whose edits are expected, if the cache has room. */
    public void preloadDocument(DocumentLog log) {
        if (canPreload(log)) {
            addDocument(log).startLoading(log.findStandbyVersion());
        }
    }

    /** Activates a document from a committed {@code version} that was costly to build, if the cache has room. */
    public void keepVersion(DocumentLog log, DocumentVersion version) {
        if (canPreload(log)) {
            addDocument(log).startLoading(version);
        }
    }

    /** Returns a copy of the content at {@link DocumentLog#getAssignedSeq}, or null if it is not in memory. */
    public @Nullable Document copyContent(DocumentLog log) {
        ActiveDocument document = documents.get(log);
        return document == null ? null : document.sequencer.copyContent();
    }

    public boolean isLoading(DocumentLog log) {
        ActiveDocument document = documents.get(log);
        return document != null && document.sequencer.isLoading();
    }

    /** Returns a few versions of about the last 15 s in ascending order, or none. They may be uncommitted. */
    public List<DocumentVersion> listRecentVersions(DocumentLog log) {
        ActiveDocument document = documents.get(log);
        return document == null ? List.of() : document.sequencer.listRecentVersions();
    }

    /** Visits each document that was edited since the last call. */
    public void sampleLoad(LoadVisitor visitor) {
        for (ActiveDocument document : documents.values()) {
            long editCount = document.sampleEditCount();
            if (editCount > 0) {
                visitor.visitDocument(document.log, editCount);
            }
        }
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    public ByteBudget getWaitingBytes() {
        return waitingBytes;
    }

    LoopShares getLoopShares() {
        return loopShares;
    }

    void addHeapBytes(long byteCount) {
        heapBytes += byteCount;
        if (heapBytes > settings.cacheBytes()) {
            evictDocuments();
        }
    }

    void removeDocument(ActiveDocument document, long documentBytes) {
        documents.remove(document.log);
        heapBytes -= documentBytes;
    }

    private boolean canPreload(DocumentLog log) {
        return !documents.containsKey(log) && heapBytes < settings.cacheBytes();
    }

    private ActiveDocument addDocument(DocumentLog log) {
        var document = new ActiveDocument(this, log, loop, settings);
        documents.put(log, document);
        return document;
    }

    private void evictDocuments() {
        if (evictionScheduled) {
            return;
        }
        int stepCount = Math.min(MAX_EVICTION_STEPS, 2 * documents.size());
        for (int step = 0; step < stepCount && heapBytes > settings.cacheBytes(); step++) {
            ActiveDocument document = documents.values().iterator().next();
            if (document.recentlyUsed || !document.tryEvict()) {
                document.recentlyUsed = false;
                documents.remove(document.log);
                documents.put(document.log, document);
            }
        }
        if (heapBytes > settings.cacheBytes()) {
            // The documents in this pass were busy, and another pass for every keystroke would find the same.
            evictionScheduled = true;
            loop.schedule(EVICTION_RETRY_NANOS, () -> {
                evictionScheduled = false;
                evictDocuments();
            });
        }
    }
}
