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
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Sha256;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.StoredDocument;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Writes one document of a plan, with its history, into a cluster that is in use. It changes no existing document. */
public final class DocumentRestore {
    private static final int MAX_ID_LENGTH = 128;

    /** Followed by an ID, the key of the {@link RestoreRecord} that reserves it for one state. */
    private static final String KEY_PREFIX = "document-";

    /**
     * @param isNew false if an earlier restore has already written this state under {@code documentId}
     * @param notes one line for each lost freeze, and for each partial copy that an interrupted restore has left
     */
    public record Result(String documentId, long seq, boolean isNew, List<String> notes) {}

    private enum Presence {
        /** The ID is free, or has a partial restore. */
        ABSENT,
        PRESENT,
        DELETED
    }

    private DocumentRestore() {}

    /** Restores {@code documentId} under that ID if the cluster lacks it, and otherwise under a new one. */
    public static Result restoreDocument(ClusterAccess cluster, RestorePlan plan, String documentId)
            throws IOException, InterruptedException {
        ClusterRestore.requireFeatureLevel(cluster, plan);
        Presence presence = readPresence(cluster, documentId);
        if (presence == Presence.DELETED) {
            throw createDeletedException(documentId);
        }
        if (presence == Presence.ABSENT) {
            plan.requireLaterChanges();
        }
        List<Result> results = new ArrayList<>(1);
        ShardReplay.Result replay = plan.replayShard(0, documentId::equals, document -> {
            DocumentHead head = document.readHead();
            if (head.deleted()) {
                throw createDeletedException(documentId);
            }
            String stateId = computeStateId(documentId, document);
            String targetId = reserveTargetId(cluster, documentId, head.seq(), stateId);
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
            // This waits until the owner has applied it.
            if (readPresence(cluster, targetId) == Presence.DELETED) {
                throw createDeletedException(targetId);
            }
            cluster.getAdmin()
                    .putRecord(MetadataTable.RESTORES, KEY_PREFIX + targetId, new RestoreRecord(stateId, false));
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
        List<String> notes = new ArrayList<>(replay.lostFreezes());
        notes.addAll(deletePartialCopies(cluster, documentId));
        return new Result(result.documentId(), result.seq(), result.isNew(), notes);
    }

    /** The ID keeps the original's start, since access can depend on a prefix. */
    static String createCopyId(String documentId, long seq, int copyNumber) {
        String suffix = "-restored-" + seq + (copyNumber == 1 ? "" : "-" + copyNumber);
        if (documentId.length() + suffix.length() <= MAX_ID_LENGTH) {
            return documentId + suffix;
        }
        suffix = "-" + UUID.nameUUIDFromBytes(documentId.getBytes(StandardCharsets.UTF_8)) + suffix;
        return documentId.substring(0, MAX_ID_LENGTH - suffix.length()) + suffix;
    }

    /** Comments, names and marks change without a new {@code seq}, so this covers every value. */
    private static String computeStateId(String documentId, StoredDocument document) {
        MessageDigest digest = Sha256.createDigest();
        document.streamValues().forEach(value -> {
            var writer = new ByteWriter();
            StoredDocument.writeValue(writer, value);
            digest.update(writer.toByteArray());
        });
        return documentId + " " + HexFormat.of().formatHex(digest.digest());
    }

    /** Returns the first ID that has this state, in whole or in part, or else is free. Only that state may be written under it. */
    private static String reserveTargetId(ClusterAccess cluster, String documentId, long seq, String stateId)
            throws IOException, InterruptedException {
        var records = cluster.getAdmin().readTable(MetadataTable.RESTORES);
        for (int copyNumber = 0; ; copyNumber++) {
            String targetId = copyNumber == 0 ? documentId : createCopyId(documentId, seq, copyNumber);
            Presence presence = readPresence(cluster, targetId);
            boolean isCandidate = presence == Presence.ABSENT
                    || (presence == Presence.PRESENT && copyNumber > 0 && records.containsKey(KEY_PREFIX + targetId));
            if (isCandidate
                    && cluster.getAdmin()
                            .putRecordIfAbsent(
                                    MetadataTable.RESTORES, KEY_PREFIX + targetId, new RestoreRecord(stateId, true))
                            .backupId()
                            .equals(stateId)) {
                return targetId;
            }
        }
    }

    /** Deletes the copies that interrupted restores of other states have left, and returns one line for each. */
    private static List<String> deletePartialCopies(ClusterAccess cluster, String documentId)
            throws IOException, InterruptedException {
        List<String> notes = new ArrayList<>();
        for (var stored : cluster.getAdmin().readTable(MetadataTable.RESTORES).entrySet()) {
            RestoreRecord record = stored.getValue().value();
            if (!record.incomplete() || !record.backupId().startsWith(documentId + " ")) {
                continue;
            }
            String targetId = stored.getKey().substring(KEY_PREFIX.length());
            if (targetId.equals(documentId)) {
                notes.add("An interrupted restore of another state has reserved the ID " + documentId
                        + ". Repeat that one, or delete the ID, which then stays erased");
                continue;
            }
            if (askOwner(cluster, targetId, new AdminRequest.DeletePartialRestore(targetId))) {
                notes.add("Deleted the partial copy " + targetId + " of an interrupted restore");
            }
            cluster.getAdmin()
                    .putRecord(MetadataTable.RESTORES, stored.getKey(), new RestoreRecord(record.backupId(), false));
        }
        return notes;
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

    private static Presence readPresence(ClusterAccess cluster, String documentId)
            throws IOException, InterruptedException {
        try {
            return askOwner(cluster, documentId, new AdminRequest.HasDocument(documentId))
                    ? Presence.PRESENT
                    : Presence.ABSENT;
        } catch (RequestFailedException failure) {
            // After any other failure, the cluster has the document, but cannot read it.
            return failure.getCode() == ErrorCode.DOCUMENT_DELETED ? Presence.DELETED : Presence.PRESENT;
        }
    }

    private static boolean askOwner(ClusterAccess cluster, String documentId, AdminRequest request)
            throws IOException, InterruptedException {
        ShardTask<Boolean> sendRequest = shard -> {
            try (SequencerConnection owner = cluster.connectToNode(cluster.getOwner(shard))) {
                return owner.sendRequest(request).readBoolean();
            }
        };
        return cluster.retryTask(sendRequest)
                .processShard(
                        ClusterConfig.getShard(documentId, cluster.getConfig().shardCount()));
    }

    private static IllegalArgumentException createDeletedException(String documentId) {
        return new IllegalArgumentException("Document " + documentId + " was deleted, and stays erased");
    }
}
