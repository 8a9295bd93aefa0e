package dev.lattice.runtime;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.RevocationBucket;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds revocations to the coordinators, one at a time so that concurrent requests do not conflict. */
public final class RevocationWriter {
    private static final int MAX_QUEUED_COUNT = 1024;
    private static final int MAX_QUEUED_COUNT_PER_ADMIN = 32;
    private static final int MAX_ATTEMPT_COUNT = 8;
    private static final int RETRY_MILLIS = 500;

    /** The only failure that the same request can soon overcome. */
    public static final Failure NO_ANSWER = createFailure(ErrorCode.OVERLOADED, "the coordinators did not answer");

    private record Request(StoredRevocation revocation, Consumer<DocumentResponse> callback) {}

    private final EventLoop loop;
    private final MetadataStore metadata;
    private final BiConsumer<String, RevocationBucket> writeListener;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();

    public RevocationWriter(EventLoop loop, MetadataStore metadata) {
        this(loop, metadata, (key, bucket) -> {});
    }

    /** Passes {@code writeListener} each bucket that the coordinators have stored, before the callback of its request. */
    public RevocationWriter(
            EventLoop loop, MetadataStore metadata, BiConsumer<String, RevocationBucket> writeListener) {
        this.writeListener = writeListener;
        this.loop = loop;
        this.metadata = metadata;
    }

    /** Passes {@code callback} a failure, or {@code Committed} with the {@code issuedBeforeMillis} that is durable. */
    public void storeRevocation(StoredRevocation revocation, Consumer<DocumentResponse> callback) {
        if (requests.size() >= MAX_QUEUED_COUNT) {
            callback.accept(createFailure(ErrorCode.OVERLOADED, MAX_QUEUED_COUNT + " others are waiting"));
            return;
        }
        if (revocation.usesQuota() && countRelatedRequests(revocation) >= MAX_QUEUED_COUNT_PER_ADMIN) {
            callback.accept(createFailure(
                    ErrorCode.RATE_LIMITED,
                    MAX_QUEUED_COUNT_PER_ADMIN + " others of this user or document are waiting"));
            return;
        }
        requests.add(new Request(revocation, callback));
        if (requests.size() == 1) {
            startAttempt(1);
        }
    }

    private long countRelatedRequests(StoredRevocation revocation) {
        return requests.stream()
                .map(Request::revocation)
                .filter(queued -> queued.requester().equals(revocation.requester())
                        || queued.documentId().equals(revocation.documentId()))
                .count();
    }

    private void startAttempt(int attempt) {
        String key = RevocationBucket.createKey(requests.element().revocation().toRevocation());
        metadata.readRecord(
                MetadataTable.REVOCATIONS,
                key,
                table -> table.ifPresentOrElse(
                        buckets -> writeBucket(key, buckets.get(key), attempt), this::failAllRequests));
    }

    private void writeBucket(String key, @Nullable Versioned<RevocationBucket> stored, int attempt) {
        RevocationBucket storedBucket = stored == null ? null : stored.value();
        Optional<RevocationBucket> bucket = Objects.requireNonNullElse(storedBucket, new RevocationBucket(List.of()))
                .addRevocation(requests.element().revocation(), loop.getWallClockMillis());
        if (bucket.isEmpty()) {
            String cause = " is full of revocations from the last " + RevocationBucket.MIN_RETENTION.toDays() + " days";
            finishRequest(
                    requests.element().revocation().usesQuota()
                            ? createFailure(ErrorCode.RATE_LIMITED, "the quota for tokens of one document" + cause)
                            : createFailure(ErrorCode.OVERLOADED, "the table" + cause));
            return;
        }
        metadata.compareAndSet(MetadataTable.REVOCATIONS, key, storedBucket, bucket.get(), outcome -> {
            if (outcome == MetadataStore.Outcome.APPLIED) {
                StoredRevocation effective = bucket.get()
                        .findFulfilling(requests.element().revocation())
                        .orElseThrow();
                writeListener.accept(key, bucket.get());
                finishRequest(new DocumentResponse.Committed(effective.issuedBeforeMillis()));
            } else if (attempt < MAX_ATTEMPT_COUNT) {
                startAttempt(attempt + 1);
            } else {
                finishRequest(createFailure(ErrorCode.OVERLOADED, "the write ended with outcome=" + outcome));
            }
        });
    }

    /** Otherwise each queued request would wait for a timeout of its own. */
    private void failAllRequests() {
        List<Request> failedRequests = List.copyOf(requests);
        requests.clear();
        failedRequests.forEach(request -> request.callback().accept(NO_ANSWER));
    }

    public static Failure createFailure(ErrorCode code, String cause) {
        return new Failure(code, "Cannot store the revocation: " + cause, RETRY_MILLIS);
    }

    private void finishRequest(DocumentResponse response) {
        Request request = requests.remove();
        if (!requests.isEmpty()) {
            startAttempt(1);
        }
        request.callback().accept(response);
    }
}
