package dev.lattice.runtime;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.RevocationBucket;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Adds revocations to the coordinators, one at a time so that concurrent requests do not conflict. */
public final class RevocationWriter {
    private static final int MAX_QUEUED_COUNT = 1024;
    private static final int MAX_ATTEMPT_COUNT = 8;

    private record Request(Revocation revocation, Consumer<Optional<String>> callback) {}

    private final EventLoop loop;
    private final MetadataStore metadata;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();

    public RevocationWriter(EventLoop loop, MetadataStore metadata) {
        this.loop = loop;
        this.metadata = metadata;
    }

    /** Passes {@code callback} nothing once {@code revocation} is durable, or else the cause of the failure. */
    public void storeRevocation(Revocation revocation, Consumer<Optional<String>> callback) {
        if (requests.size() >= MAX_QUEUED_COUNT) {
            callback.accept(Optional.of("Cannot store the revocation: " + MAX_QUEUED_COUNT + " others are waiting"));
            return;
        }
        requests.add(new Request(revocation, callback));
        if (requests.size() == 1) {
            startAttempt(1);
        }
    }

    private void startAttempt(int attempt) {
        String key = RevocationBucket.createKey(requests.element().revocation());
        metadata.readRecord(
                MetadataTable.REVOCATIONS,
                key,
                table -> table.ifPresentOrElse(
                        buckets -> writeBucket(
                                key,
                                buckets.getOrDefault(
                                        key, new Versioned<>(new RevocationBucket(List.of()), MetadataStore.ABSENT)),
                                attempt),
                        this::failAllRequests));
    }

    private void writeBucket(String key, Versioned<RevocationBucket> stored, int attempt) {
        Optional<RevocationBucket> bucket =
                stored.value().addRevocation(requests.element().revocation(), loop.getWallClockMillis());
        if (bucket.isEmpty()) {
            failRequest("the table is full of revocations from the last " + RevocationBucket.MIN_RETENTION.toDays()
                    + " days");
            return;
        }
        metadata.compareAndSet(MetadataTable.REVOCATIONS, key, stored.version(), bucket.get(), outcome -> {
            if (outcome == MetadataStore.Outcome.APPLIED) {
                finishRequest(Optional.empty());
            } else if (attempt < MAX_ATTEMPT_COUNT) {
                startAttempt(attempt + 1);
            } else {
                failRequest("the write ended with outcome=" + outcome);
            }
        });
    }

    /** Otherwise each queued request would wait for a timeout of its own. */
    private void failAllRequests() {
        List<Request> failedRequests = List.copyOf(requests);
        requests.clear();
        failedRequests.forEach(request ->
                request.callback().accept(Optional.of("Cannot store the revocation: the coordinators did not answer")));
    }

    private void failRequest(String cause) {
        finishRequest(Optional.of("Cannot store the revocation: " + cause));
    }

    private void finishRequest(Optional<String> failure) {
        Request request = requests.remove();
        if (!requests.isEmpty()) {
            startAttempt(1);
        }
        request.callback().accept(failure);
    }
}
