package dev.lattice.sequencer.shard;

import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.link.CatalogRequest;
import dev.lattice.protocol.link.CatalogResponse;
import dev.lattice.protocol.link.CatalogResponse.ShardChanges;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.protocol.link.DocumentSummary;
import dev.lattice.protocol.link.FeedPosition;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.store.CatalogScan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One listing or read of the change feed, over many shards of this node. The event loop selects the recent changes, and a
 * background thread merges them with one snapshot of the store. A change that leaves memory meanwhile is in that snapshot.
 */
public final class CatalogRead {
    /** One shard's part of the read. */
    private static final class ShardRead {
        final ServedShard shard;
        final List<CatalogScan.RecentDocument> recentDocuments = new ArrayList<>(0);
        long nextStartIndex;

        ShardRead(ServedShard shard, long nextStartIndex) {
            this.shard = shard;
            this.nextStartIndex = nextStartIndex;
        }

        /** Keeps one more than {@code maxCount}, so that a scan does not take the end of the list for the shard's. */
        void selectRecentDocuments(String prefix, String afterId, long minIndex, int maxCount) {
            shard.recentChanges.visitChanges(prefix, afterId, minIndex, (documentId, change) -> {
                DocumentLog document = shard.findOpenDocument(documentId);
                CatalogScan.RecentDocument recent = document == null
                        ? new CatalogScan.RecentDocument(documentId, null, List.of())
                        : document.describeCommittedState();
                if (recent == null) {
                    // Its head is unknown until the restore is applied, so the next pass must select it again.
                    nextStartIndex = Math.min(nextStartIndex, change.index);
                } else {
                    recentDocuments.add(recent);
                }
                return recentDocuments.size() <= maxCount;
            });
        }
    }

    private record PlannedScan(ServedShard shard, CatalogScan.Selection selection, long nextStartIndex) {}

    private record ListingHead(String documentId, CatalogScan scan, ServedShard shard) {}

    private final ServedShards node;
    private final Job job;
    private final Consumer<DocumentResponse> respond;
    private final List<PlannedScan> scans = new ArrayList<>();

    // The event loop and the background thread use the following fields in turns.
    private final Map<ServedShard, RuntimeException> exceptionsByShard = new LinkedHashMap<>();
    private boolean hasMore;
    private boolean lacksShards;

    public CatalogRead(ServedShards node, Job job, Consumer<DocumentResponse> respond) {
        this.node = node;
        this.job = job;
        this.respond = respond;
    }

    public void listDocuments(CatalogRequest.ListDocuments request) {
        var unserved = new DocumentResponse.Catalog(new CatalogResponse.Documents(List.of(), "", true));
        for (int shardIndex : request.shards()) {
            ServedShard shard = node.findLeasedShard(shardIndex);
            if (shard == null) {
                respond.accept(unserved);
                return;
            }
            var read = new ShardRead(shard, 0);
            read.selectRecentDocuments(
                    request.prefix(), request.afterId(), shard.recentChanges.getAppliedIndex() + 1, request.maxCount());
            scans.add(new PlannedScan(
                    shard,
                    new CatalogScan.Selection(
                            shardIndex,
                            request.prefix(),
                            request.afterId(),
                            0,
                            read.recentDocuments,
                            true,
                            shard.cachedIds.findIds()),
                    0));
        }
        node.idCache.loadShards(scans.stream().map(PlannedScan::shard).toList());
        readSnapshot(snapshot -> mergeShards(snapshot, request.maxCount()), page -> {
            Optional<Failure> failure = reportExceptions();
            if (scans.stream().anyMatch(scan -> scan.shard().isClosed())) {
                respond.accept(unserved);
            } else {
                respond.accept(failure.isPresent() ? failure.get() : new DocumentResponse.Catalog(page));
            }
        });
    }

    public void readChanges(CatalogRequest.ReadChanges request) {
        int plannedCount = 0;
        for (FeedPosition position : request.positions()) {
            ServedShard shard = node.findLeasedShard(position.shard());
            if (shard != null && !position.isInitial() && shard.recoveryEpoch > position.recoveryEpoch()) {
                respond.accept(Failures.createExpiredCursor());
                return;
            } else if (shard == null || isOutdated(shard, position)) {
                lacksShards = true;
            } else if (plannedCount >= request.maxCount()) {
                hasMore = true;
            } else {
                plannedCount += planPass(shard, position, request);
            }
        }
        if (scans.isEmpty()) {
            answerChanges(List.of());
        } else {
            readSnapshot(snapshot -> continuePasses(snapshot, request.maxCount()), this::answerChanges);
        }
    }

    /** Returns whether {@code position} comes from a successor that this node has not heard of. */
    private static boolean isOutdated(ServedShard shard, FeedPosition position) {
        return shard.recoveryEpoch < position.recoveryEpoch()
                || shard.getCommitIndex() + 1 < Math.max(position.startIndex(), position.nextStartIndex());
    }

    /** Returns the lowest number of IDs that the pass counts as examined. */
    private int planPass(ServedShard shard, FeedPosition position, CatalogRequest.ReadChanges request) {
        var read = new ShardRead(shard, position.isInPass() ? position.nextStartIndex() : shard.getCommitIndex() + 1);
        read.selectRecentDocuments(request.prefix(), position.afterId(), position.startIndex(), request.maxCount());
        boolean readsStore = !shard.recentChanges.isCompleteFrom(position.startIndex());
        if (!readsStore && !position.isInPass() && read.recentDocuments.isEmpty()) {
            return 0;
        }
        var selection = new CatalogScan.Selection(
                shard.shard,
                request.prefix(),
                position.afterId(),
                position.startIndex(),
                read.recentDocuments,
                readsStore,
                null);
        scans.add(new PlannedScan(shard, selection, read.nextStartIndex));
        return Math.max(1, read.recentDocuments.size());
    }

    /** An unreadable shard keeps its position, and fails the request only if no other one has a change. */
    private void answerChanges(List<ShardChanges> changes) {
        Optional<Failure> failure = reportExceptions();
        // The store may hold a part of another log for a shard that this node has stopped serving.
        Set<Integer> closedShards = scans.stream()
                .filter(scan -> scan.shard().isClosed())
                .map(scan -> scan.shard().shard)
                .collect(Collectors.toSet());
        List<ShardChanges> validChanges = changes.stream()
                .filter(each -> !closedShards.contains(each.shard()))
                .toList();
        respond.accept(
                failure.isPresent() && validChanges.isEmpty()
                        ? failure.get()
                        : new DocumentResponse.Catalog(new CatalogResponse.Changes(
                                validChanges, hasMore, lacksShards || failure.isPresent() || !closedShards.isEmpty())));
    }

    private <T> void readSnapshot(Function<KeyValueReader, T> read, Consumer<T> onRead) {
        node.getTaskQueue(TaskClass.CONTENT)
                .addTask(
                        job,
                        () -> {
                            try (KeyValueStore.Snapshot snapshot = node.store.openSnapshot()) {
                                return read.apply(snapshot);
                            }
                        },
                        onRead,
                        exception -> respond.accept(scans.get(0).shard().store.reportException("*", exception)));
    }

    /** Blocks. */
    private CatalogResponse.Documents mergeShards(KeyValueReader snapshot, int maxCount) {
        var heads = new PriorityQueue<>(Comparator.comparing(ListingHead::documentId));
        List<DocumentSummary> documents = new ArrayList<>();
        for (PlannedScan planned : scans) {
            var scan = new CatalogScan(snapshot, planned.selection(), 2 + 2 * maxCount / scans.size());
            tryRead(planned.shard(), () -> addHead(heads, scan, planned.shard()));
        }
        String lastId = "";
        for (int count = 0; count < maxCount && !heads.isEmpty() && exceptionsByShard.isEmpty(); count++) {
            ListingHead head = heads.remove();
            lastId = head.documentId();
            tryRead(head.shard(), () -> {
                head.scan().readNext().ifPresent(documents::add);
                addHead(heads, head.scan(), head.shard());
            });
        }
        return new CatalogResponse.Documents(documents, heads.isEmpty() ? "" : lastId, false);
    }

    private static void addHead(Queue<ListingHead> heads, CatalogScan scan, ServedShard shard) {
        String documentId = scan.peekId();
        if (documentId != null) {
            heads.add(new ListingHead(documentId, scan, shard));
        }
    }

    /** Blocks. */
    private List<ShardChanges> continuePasses(KeyValueReader snapshot, int maxCount) {
        List<ShardChanges> changes = new ArrayList<>();
        int[] remainingCount = {maxCount};
        for (PlannedScan planned : scans) {
            if (remainingCount[0] <= 0) {
                hasMore = true;
                break;
            }
            tryRead(planned.shard(), () -> {
                var scan = new CatalogScan(snapshot, planned.selection(), remainingCount[0] + 1);
                List<DocumentSummary> documents = new ArrayList<>();
                String lastId = "";
                int count = 0;
                for (String nextId = scan.peekId();
                        nextId != null && count < remainingCount[0];
                        nextId = scan.peekId()) {
                    lastId = nextId;
                    count++;
                    scan.readNext().ifPresent(documents::add);
                }
                remainingCount[0] -= Math.max(1, count);
                boolean isComplete = scan.peekId() == null;
                hasMore |= !isComplete;
                changes.add(new ShardChanges(
                        planned.shard().shard,
                        planned.shard().recoveryEpoch,
                        planned.nextStartIndex(),
                        documents,
                        isComplete ? "" : lastId));
            });
        }
        return changes;
    }

    private void tryRead(ServedShard shard, Runnable read) {
        job.requireActive();
        try {
            read.run();
        } catch (StorageException | MalformedDataException exception) {
            exceptionsByShard.put(shard, exception);
        }
    }

    /** The failure names no document, because that one may be outside the caller's prefix. */
    private Optional<Failure> reportExceptions() {
        Failure failure = null;
        for (Map.Entry<ServedShard, RuntimeException> entry : exceptionsByShard.entrySet()) {
            if (!entry.getKey().isClosed()) {
                failure = entry.getKey().store.reportException("*", entry.getValue());
            }
        }
        return Optional.ofNullable(failure);
    }
}
