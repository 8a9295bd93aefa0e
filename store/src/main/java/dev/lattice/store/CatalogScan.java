package dev.lattice.store;

import dev.lattice.protocol.link.DocumentSummary;
import dev.lattice.runtime.storage.KeyValueReader;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads the summaries of one shard's documents in ID order, from a snapshot of the store and the owner's recent changes.
 * Methods block. See journal/listing-and-change-feed.md.
 */
public final class CatalogScan {
    /**
     * A document whose latest change the store may lack.
     *
     * @param head null unless the owner has loaded it
     * @param overlay the unapplied records, if {@code head} is null
     */
    public record RecentDocument(
            String documentId, @Nullable DocumentHead head, List<LogRecord> overlay) {}

    /**
     * The documents of one shard that a scan reads.
     *
     * @param startIndex the lowest log index of a latest change that is selected; 0 selects every document
     * @param recentDocuments in ID order, and all selected
     * @param readsStore whether the store may have further ones
     * @param cachedIds every ID of the shard, which saves seeking them in the store
     */
    public record Selection(
            int shard,
            String prefix,
            String afterId,
            long startIndex,
            List<RecentDocument> recentDocuments,
            boolean readsStore,
            @Nullable PackedIds cachedIds) {}

    private final KeyValueReader snapshot;
    private final Selection selection;
    private final @Nullable StoredIds storedIds;
    private @Nullable String nextCachedId;
    private int recentIndex;

    /** @param expectedCount about how many IDs the caller will read */
    public CatalogScan(KeyValueReader snapshot, Selection selection, int expectedCount) {
        this.snapshot = snapshot;
        this.selection = selection;
        this.storedIds = selection.readsStore() && selection.cachedIds() == null
                ? new StoredIds(snapshot, selection.shard(), selection.prefix(), selection.afterId(), expectedCount)
                : null;
        this.nextCachedId = findCachedId(selection, selection.afterId());
        if (storedIds != null && selection.startIndex() > 0) {
            storedIds.skipUnchanged(selection.startIndex());
        }
    }

    private static @Nullable String findCachedId(Selection selection, String afterId) {
        PackedIds ids = selection.cachedIds();
        String documentId =
                ids == null ? null : ids.findCeiling(StoredIds.computeLowerBound(selection.prefix(), afterId));
        return documentId != null && documentId.startsWith(selection.prefix()) ? documentId : null;
    }

    /** Returns the next ID to examine, or null at the end. */
    public @Nullable String peekId() {
        String storedId = storedIds == null ? nextCachedId : storedIds.peekId();
        RecentDocument recent = peekRecentDocument();
        return recent != null && (storedId == null || recent.documentId().compareTo(storedId) < 0)
                ? recent.documentId()
                : storedId;
    }

    /** Passes the ID of {@link #peekId}, and returns its summary if it has a selected document or tombstone. */
    public Optional<DocumentSummary> readNext() {
        String documentId = Objects.requireNonNull(peekId(), "The scan has ended");
        if (storedIds != null && documentId.equals(storedIds.peekId())) {
            storedIds.removeId();
        }
        nextCachedId = findCachedId(selection, documentId);
        RecentDocument recent = peekRecentDocument();
        DocumentHead head;
        if (recent != null && recent.documentId().equals(documentId)) {
            recentIndex++;
            head = recent.head() != null ? recent.head() : readHead(documentId, recent.overlay(), 0);
        } else {
            head = readHead(documentId, List.of(), selection.startIndex());
        }
        return head.exists() || head.deleted()
                ? Optional.of(new DocumentSummary(documentId, head.seq(), head.deleted(), head.freeze() != null))
                : Optional.empty();
    }

    private @Nullable RecentDocument peekRecentDocument() {
        return recentIndex < selection.recentDocuments().size()
                ? selection.recentDocuments().get(recentIndex)
                : null;
    }

    private DocumentHead readHead(String documentId, List<LogRecord> overlay, long startIndex) {
        var keys = new DocumentKeys(selection.shard(), documentId);
        DocumentMetadata metadata = DocumentMetadata.load(snapshot, keys);
        if (metadata.changeIndex() < startIndex || snapshot.get(keys.createRestoringKey()) != null) {
            return DocumentHead.ABSENT;
        }
        DocumentHead head = metadata.head();
        for (LogRecord record : overlay) {
            head = head.applyRecord(record);
        }
        return head;
    }
}
