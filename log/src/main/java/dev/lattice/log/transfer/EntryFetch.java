package dev.lattice.log.transfer;

import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.NodeStorage;
import dev.lattice.log.storage.Replica;
import java.util.function.Consumer;

/**
 * Fetches entries page by page: for a takeover, the log that ends at a target position; for catch-up, committed entries
 * until the rest is in the source's memory. Committed entries are valid under every epoch, so catch-up needs none.
 */
final class EntryFetch extends Transfer {
    private static final int MAX_UNSYNCED_PAGES = 2;

    private final NodeStorage storage;
    private final TransferClient client;
    private final int maxBatchCount;
    private final String sourceId;
    private final LogPosition target;
    private int unsyncedPageCount;
    private long fetchedIndex;
    private int batchCount = 1;
    private long sourceCommitIndex = Long.MAX_VALUE;

    /**
     * The lowest commit index that the source has reported. A catch-up that ended at the applied index of a source with
     * an apply backlog would be behind that index again at the next probe.
     */
    private long minCommitIndex = Long.MAX_VALUE;

    EntryFetch(
            NodeStorage storage,
            TransferClient client,
            int maxBatchCount,
            Replica replica,
            String sourceId,
            LogPosition target,
            Consumer<TransferOutcome> onFinished) {
        super(replica, onFinished);
        this.storage = storage;
        this.client = client;
        this.maxBatchCount = maxBatchCount;
        this.sourceId = sourceId;
        this.target = target;
    }

    @Override
    void start() {
        requestPage();
    }

    private void requestPage() {
        long afterIndex = Math.max(fetchedIndex, replica.getCommitIndex());
        var request = new TransferRequest.ReadEntries(
                replica.getShard(),
                afterIndex,
                replica.getTail().getPrefix(replica.getTail().getLastIndex()),
                target,
                batchCount);
        client.sendRequest(sourceId, request, guardHandler(this::handleResponse));
    }

    private void handleResponse(TransferResponse response) {
        if (response instanceof TransferResponse.NotRetained
                || replica.getState().needsCopy()) {
            finish(TransferOutcome.COPY_REQUIRED);
        } else if (response instanceof TransferResponse.Entries page && !storage.isOverloaded()) {
            switch (replica.mergeEntries(page.batch())) {
                case MERGED -> continueAfter(page);
                case UNMATCHED -> finish(TransferOutcome.FAILED);
                case DIVERGED -> finish(TransferOutcome.DIVERGED);
            }
        } else {
            finish(TransferOutcome.FAILED);
        }
    }

    /** Doubles the page size if the source has committed over half a page since the previous one. */
    private void adjustPageSize(TransferResponse.Entries page) {
        if (page.commitIndex() - sourceCommitIndex > page.batch().entries().size() / 2) {
            batchCount = Math.min(2 * batchCount, maxBatchCount);
        }
        sourceCommitIndex = page.commitIndex();
    }

    private void continueAfter(TransferResponse.Entries page) {
        fetchedIndex = page.batch().getLastIndex();
        replica.advanceCommitIndex(Math.min(page.commitIndex(), fetchedIndex));
        minCommitIndex = Math.min(minCommitIndex, page.commitIndex());
        long requiredIndex = target.equals(LogPosition.START) ? minCommitIndex : target.index();
        if (fetchedIndex >= Math.max(requiredIndex, page.appliedIndex())) {
            finish(TransferOutcome.COMPLETED);
        } else {
            adjustPageSize(page);
            // The next request overlaps this page's sync, or a catch-up could hardly gain on a busy owner.
            if (++unsyncedPageCount < MAX_UNSYNCED_PAGES) {
                requestPage();
            }
            storage.getGroupCommit().runAfterSync(guardTask(() -> {
                if (unsyncedPageCount-- == MAX_UNSYNCED_PAGES) {
                    requestPage();
                }
            }));
        }
    }
}
