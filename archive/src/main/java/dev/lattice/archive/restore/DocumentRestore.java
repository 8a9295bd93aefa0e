package dev.lattice.archive.restore;

import dev.lattice.archive.cluster.ClusterAccess;
import dev.lattice.archive.cluster.RequestFailedException;
import dev.lattice.archive.cluster.SequencerConnection;
import dev.lattice.archive.cluster.ShardTask;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.RestoreRecord;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.StoredDocument;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Writes one document of a plan, with its history, into a cluster that is in use. It changes no existing document. */
public final class DocumentRestore {
    private static final int MAX_ID_LENGTH = 128;

    /** {@code isNew} is false if an earlier restore has already written {@code documentId}. */
    public record Result(String documentId, long seq, boolean isNew, List<String> lostFreezes) {}

    private DocumentRestore() {}

    /** Restores {@code documentId} under that ID if the cluster lacks it, and otherwise under a new one. */
    public static Result restoreDocument(ClusterAccess cluster, RestorePlan plan, String documentId)
            throws IOException, InterruptedException {
        ClusterRestore.requireFeatureLevel(cluster, plan);
        boolean isLost = isLost(cluster, documentId);
        List<Result> results = new ArrayList<>(1);
        ShardReplay.Result replay = plan.replayShard(0, documentId::equals, document -> {
            DocumentHead head = document.readHead();
            if (head.deleted()) {
                throw createDeletedException(documentId);
            }
            String targetId = isLost && reserveOriginalId(cluster, documentId, head)
                    ? documentId
                    : createCopyId(documentId, head.seq());
            // A token for all documents that is revoked for the original must not read the copy.
            ClusterRestore.restoreRevocations(
                    cluster,
                    Stream.concat(plan.listRevocations().stream(), cluster.listRevocations().stream())
                            .distinct()
                            .filter(stored -> stored.documentId().equals(documentId))
                            .map(stored -> new StoredRevocation(
                                    stored.user(), targetId, stored.issuedBeforeMillis(), StoredRevocation.OPERATOR))
                            .toList());
            boolean isNew = writeDocument(cluster, targetId, document);
            // This waits until the owner has applied it, and fails if an earlier copy was deleted.
            boolean unused = isLost(cluster, targetId);
            results.add(new Result(targetId, head.seq(), isNew, List.of()));
        });
        if (results.isEmpty()) {
            throw new IllegalArgumentException(String.join(
                    "\n",
                    Stream.concat(
                                    Stream.of("The source has no document " + documentId + " as of "
                                            + plan.getCompleteTime()),
                                    replay.omissions().stream())
                            .toList()));
        }
        Result result = results.get(0);
        return new Result(result.documentId(), result.seq(), result.isNew(), replay.lostFreezes());
    }

    /** The ID keeps the original's start, since access can depend on a prefix. */
    static String createCopyId(String documentId, long seq) {
        String suffix = "-restored-" + seq;
        if (documentId.length() + suffix.length() <= MAX_ID_LENGTH) {
            return documentId + suffix;
        }
        suffix = "-" + UUID.nameUUIDFromBytes(documentId.getBytes(StandardCharsets.UTF_8)) + suffix;
        return documentId.substring(0, MAX_ID_LENGTH - suffix.length()) + suffix;
    }

    /** An interrupted restore leaves values under the ID, which only the same version may complete. */
    private static boolean reserveOriginalId(ClusterAccess cluster, String documentId, DocumentHead head) {
        var record = new RestoreRecord(head.nonce() + "/" + head.seq(), false);
        return cluster.getAdmin()
                .putRecordIfAbsent(MetadataTable.RESTORES, "document-" + documentId, record)
                .equals(record);
    }

    private static boolean writeDocument(ClusterAccess cluster, String targetId, StoredDocument document)
            throws IOException, InterruptedException {
        try (var writer = new DocumentWriter(cluster)) {
            writer.writeDocument(targetId, document);
            writer.flushBatches();
            if (!writer.getTakenIds().isEmpty()) {
                throw new IllegalStateException("Another document has the ID " + targetId);
            }
            return writer.getPresentIds().isEmpty();
        }
    }

    /** Returns whether the cluster has no complete document under {@code documentId}, and throws if it has deleted one. */
    private static boolean isLost(ClusterAccess cluster, String documentId) throws IOException, InterruptedException {
        ShardTask<Boolean> readState = shard -> {
            try (SequencerConnection owner = cluster.connectToNode(cluster.getOwner(shard))) {
                return !owner.sendRequest(new AdminRequest.HasDocument(documentId))
                        .readBoolean();
            } catch (RequestFailedException failure) {
                if (failure.getCode() == ErrorCode.DOCUMENT_DELETED) {
                    throw createDeletedException(documentId);
                }
                // The cluster has the document, but cannot read it.
                return false;
            }
        };
        return cluster.retryTask(readState)
                .processShard(
                        ClusterConfig.getShard(documentId, cluster.getConfig().shardCount()));
    }

    private static IllegalArgumentException createDeletedException(String documentId) {
        return new IllegalArgumentException("Document " + documentId + " was deleted, and stays erased");
    }
}
