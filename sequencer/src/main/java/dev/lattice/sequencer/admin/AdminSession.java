package dev.lattice.sequencer.admin;

import dev.lattice.log.LogEnvironment;
import dev.lattice.log.ReplicatedLog;
import dev.lattice.log.storage.EntryBatch;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.sequencer.link.GatewayRoster;
import dev.lattice.sequencer.link.RevocationRelay;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.PartialRestores;
import dev.lattice.sequencer.shard.ServedShards;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredDocument;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One link of an archiver, backup, restore, verification or starting node. It holds at most one request and one snapshot. */
public final class AdminSession implements LinkListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(AdminSession.class);

    /** A snapshot keeps overwritten values on disk, so a suspended command must not hold one forever. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final LogEnvironment environment;
    private final ReplicatedLog log;
    private final ServedShards shards;
    private final IntSupplier gatewayCount;
    private final GatewayRoster gateways;
    private final RevocationRelay revocations;
    private final Link link;

    /** By shard, the highest index after which this link has asked for entries. */
    private final Map<Integer, Long> followedIndexes = new HashMap<>();

    private EventLoop.Timer idleTimer;
    /** Belongs to the background task while {@code busy}. */
    private @Nullable ShardSnapshot snapshot;

    private int snapshotShard;
    private long snapshotResetCount;
    private boolean isPreviousAnswerEmpty;
    private boolean busy;
    private boolean closed;

    public AdminSession(
            LogEnvironment environment,
            ReplicatedLog log,
            ServedShards shards,
            IntSupplier gatewayCount,
            GatewayRoster gateways,
            RevocationRelay revocations,
            Link link) {
        this.environment = environment;
        this.log = log;
        this.shards = shards;
        this.gatewayCount = gatewayCount;
        this.gateways = gateways;
        this.revocations = revocations;
        this.link = link;
        this.idleTimer = scheduleIdleTimeout();
    }

    @Override
    public void onFrame(Link sourceLink, ByteReader frame) {
        AdminRequest request = AdminRequest.readFrom(frame);
        if (busy) {
            throw new MalformedDataException("Request type=" + request.getType() + " precedes the previous response");
        }
        idleTimer.cancel();
        idleTimer = scheduleIdleTimeout();
        if (request instanceof AdminRequest.ReadCommitIndex read) {
            readCommitIndex(read.shard());
        } else if (request instanceof AdminRequest.CountGateways) {
            sendResponse(encodeResult(writer -> writer.writeVarint(gatewayCount.getAsInt())
                    .writeVarint(shards.getStampClock().getTimeMillis())));
        } else if (request instanceof AdminRequest.InspectDocument inspect) {
            busy = true;
            gateways.inspectDocument(
                    inspect.documentId(),
                    inspect.maxAgeMillis(),
                    (answers, silentIds) ->
                            sendResponse(encodeResult(writer -> writer.writeList(answers, ByteWriter::writeDelimited)
                                    .writeList(silentIds, ByteWriter::writeString))));
        } else if (request instanceof AdminRequest.ReadSeq read) {
            busy = true;
            shards.openExistingDocument(
                    read.documentId(),
                    document -> sendResponse(encodeResult(writer -> writer.writeVarint(document.getCommittedSeq()))),
                    this::sendFailure);
        } else if (request instanceof AdminRequest.StoreRevocation store) {
            busy = true;
            revocations.storeRevocation(
                    StoredRevocation.fromRevocation(store.revocation(), StoredRevocation.OPERATOR),
                    store.isStored(),
                    response -> sendResponse(
                            response instanceof Failure failure ? encodeFailure(failure) : encodeResult(writer -> {})));
        } else if (request instanceof AdminRequest.OpenSnapshot open) {
            if (open.shard() >= shards.getShardCount()) {
                throw new MalformedDataException(
                        "shard=" + open.shard() + " must be below shardCount=" + shards.getShardCount());
            }
            snapshotShard = open.shard();
            snapshotResetCount = log.getResetCount(snapshotShard);
            runInBackground(() -> openSnapshot(open));
        } else if (request instanceof AdminRequest.ReadValues) {
            ShardSnapshot source = requireSnapshot();
            runInBackground(() ->
                    encodeResult(writer -> writer.writeList(source.readNextValues(), StoredDocument::writeValue)));
        } else if (request instanceof AdminRequest.LocateDamage) {
            ShardSnapshot source = requireSnapshot();
            runInBackground(
                    () -> encodeResult(writer -> writer.writeList(source.locateDamage(), ByteWriter::writeString)));
        } else if (request instanceof AdminRequest.ReadLog read) {
            ShardSnapshot source = requireSnapshot();
            runInBackground(() -> readLog(source, read.afterIndex()));
        } else if (request instanceof AdminRequest.RestoreParts restore) {
            restoreParts(restore.parts());
        } else if (request instanceof AdminRequest.HasDocument query) {
            busy = true;
            shards.openForRestore(
                    query.documentId(),
                    document -> sendResponse(
                            document.isDeletionCommitted()
                                    ? encodeFailure(Failures.createDeleted(query.documentId()))
                                    : encodeResult(writer -> writer.writeBoolean(document.getAssignedSeq() > 0))),
                    this::sendFailure);
        } else if (request instanceof AdminRequest.FollowLog follow) {
            followLog(follow);
        } else if (request instanceof AdminRequest.DeletePartialRestore delete) {
            busy = true;
            PartialRestores.deleteDocument(
                    shards,
                    delete.documentId(),
                    head -> Optional.empty(),
                    isDeleted -> sendResponse(encodeResult(writer -> writer.writeBoolean(isDeleted))),
                    this::sendFailure);
        }
    }

    @Override
    public void onClose(Link closedLink) {
        closed = true;
        shards.getImportCredits().removeFollower(link);
        idleTimer.cancel();
        if (!busy) {
            closeSnapshot();
        }
    }

    private void readCommitIndex(int shard) {
        var notOwner = new Failure(ErrorCode.NOT_OWNER, "This node does not serve shard=" + shard, 0);
        if (!shards.listShards().contains(shard)) {
            sendFailure(notOwner);
            return;
        }
        busy = true;
        long commitIndex = log.getCommitIndex(shard);
        log.confirmEpoch(
                shard,
                confirmed -> sendResponse(
                        confirmed ? encodeResult(writer -> writer.writeVarint(commitIndex)) : encodeFailure(notOwner)));
    }

    private byte[] openSnapshot(AdminRequest.OpenSnapshot request) {
        closeSnapshot();
        snapshot = new ShardSnapshot(
                environment.store(), request.shard(), request.startDocumentId(), request.endDocumentId());
        long appliedIndex = snapshot.readAppliedIndex();
        return appliedIndex >= request.minIndex()
                ? encodeResult(writer -> writer.writeVarint(appliedIndex))
                : encodeFailure(new Failure(
                        ErrorCode.UNAVAILABLE,
                        "shard=%d has appliedIndex=%d, below minIndex=%d"
                                .formatted(request.shard(), appliedIndex, request.minIndex()),
                        0));
    }

    private static byte[] readLog(ShardSnapshot source, long afterIndex) {
        EntryBatch entries = source.readLog(afterIndex);
        return entries != null
                ? encodeResult(entries)
                : encodeFailure(new Failure(
                        ErrorCode.UNAVAILABLE, "The log after index=" + afterIndex + " is not retained", 0));
    }

    private void followLog(AdminRequest.FollowLog request) {
        busy = true;
        long timeMillis = shards.getStampClock().getTimeMillis();
        var read = new CommittedLogRead(log, shards, request);
        environment
                .readExecutor()
                .submit(
                        () -> read.readPages(environment.store()),
                        pages -> {
                            grantImportCredit(request, pages);
                            var answer = new LogAnswer(
                                    read.removeReplacedReplicas(pages),
                                    timeMillis,
                                    shards.getImportCredits().isImporting(link));
                            sendResponse(writer -> answer.writeTo(writer.writeBoolean(true)));
                        },
                        this::sendReadFailure);
    }

    /** An archiver on standby has no cursor, and one whose destination fails asks for the same entries again. */
    private void grantImportCredit(AdminRequest.FollowLog request, List<LogPage> pages) {
        boolean hasCursor = false;
        boolean hasAdvanced = false;
        for (AdminRequest.LogCursor cursor : request.cursors()) {
            if (cursor.index() != AdminRequest.LogCursor.NO_INDEX && cursor.shard() < shards.getShardCount()) {
                hasCursor = true;
                hasAdvanced |= cursor.index() > followedIndexes.getOrDefault(cursor.shard(), -1L);
                followedIndexes.merge(cursor.shard(), cursor.index(), Math::max);
            }
        }
        long answerBytes =
                pages.stream().mapToLong(page -> page.entries().length).sum();
        if (closed || !hasCursor) {
            shards.getImportCredits().removeFollower(link);
        } else if (hasAdvanced || answerBytes == 0 || isPreviousAnswerEmpty) {
            shards.getImportCredits()
                    .grantCredit(link, answerBytes, !pages.stream().allMatch(LogPage::isComplete));
        }
        isPreviousAnswerEmpty = answerBytes == 0;
    }

    private void restoreParts(List<AdminRequest.RestorePart> parts) {
        List<LogRecord> records =
                parts.stream().map(part -> LogRecord.decode(part.part())).toList();
        if (records.isEmpty() || !records.stream().allMatch(LogRecord.Restoration.class::isInstance)) {
            throw new MalformedDataException("RestoreParts must hold one or more Restoration records");
        }
        busy = true;
        var answers = new TreeMap<Integer, byte[]>();
        for (int index = 0; index < parts.size(); index++) {
            int partIndex = index;
            Consumer<byte[]> answer = response -> {
                answers.put(partIndex, response);
                if (answers.size() == parts.size()) {
                    sendResponse(encodeResult(writer -> writer.writeList(answers.values(), ByteWriter::writeBytes)));
                }
            };
            var record = (LogRecord.Restoration) records.get(index);
            shards.openForRestore(
                    record.documentId(),
                    document -> restorePart(document, parts.get(partIndex).nonce(), record, answer),
                    failure -> answer.accept(encodeFailure(failure)));
        }
    }

    private static void restorePart(
            DocumentLog document, long nonce, LogRecord.Restoration part, Consumer<byte[]> answer) {
        DocumentHead head = document.getCommittedHead();
        Consumer<Failure> onFailure = failure -> answer.accept(encodeFailure(failure));
        // A tombstone keeps its nonce, so a repeated restore does not undo the deletion of a restored document.
        if (!head.equals(DocumentHead.ABSENT) && (head.nonce() == nonce || head.isNonceUnknown())) {
            answer.accept(encodeResult(writer -> writer.writeBoolean(false)));
        } else if (!head.equals(DocumentHead.ABSENT) || document.getAssignedSeq() > 0) {
            onFailure.accept(Failures.createPermanent(
                    ErrorCode.DOCUMENT_EXISTS, "Document " + part.documentId() + " was created during the restore"));
        } else if (!document.canAppendRestoration()) {
            onFailure.accept(Failures.createBacklogFull());
        } else {
            document.appendRecord(part);
            document.awaitCommit(() -> answer.accept(encodeResult(writer -> writer.writeBoolean(true))), onFailure);
        }
    }

    private void runInBackground(Supplier<byte[]> createResponse) {
        busy = true;
        environment.readExecutor().submit(createResponse, this::sendResponse, exception -> {
            if (exception instanceof StorageException failure
                    && failure.isCorruption()
                    && log.getResetCount(snapshotShard) == snapshotResetCount) {
                log.reportCorruption(snapshotShard);
            }
            sendReadFailure(exception);
        });
    }

    private void sendReadFailure(RuntimeException exception) {
        LOGGER.error("Cannot read the store for an admin command", exception);
        sendFailure(new Failure(ErrorCode.INTERNAL_ERROR, "Cannot read the store: " + exception.getMessage(), 0));
    }

    private static byte[] encodeResult(Encodable result) {
        var writer = new ByteWriter().writeBoolean(true);
        result.writeTo(writer);
        return writer.toByteArray();
    }

    private static byte[] encodeFailure(Failure failure) {
        return new ByteWriter().writeBoolean(false).writeRaw(failure.toBytes()).toByteArray();
    }

    private void sendFailure(Failure failure) {
        sendResponse(encodeFailure(failure));
    }

    private void sendResponse(byte[] response) {
        sendResponse(writer -> writer.writeRaw(response));
    }

    private void sendResponse(Encodable response) {
        busy = false;
        link.send(response);
        if (closed) {
            closeSnapshot();
        }
    }

    private ShardSnapshot requireSnapshot() {
        if (snapshot == null) {
            throw new MalformedDataException("A read must follow OpenSnapshot");
        }
        return snapshot;
    }

    private void closeSnapshot() {
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
    }

    private EventLoop.Timer scheduleIdleTimeout() {
        return environment.loop().schedule(IDLE_TIMEOUT_NANOS, () -> {
            link.close();
            onClose(link);
        });
    }
}
