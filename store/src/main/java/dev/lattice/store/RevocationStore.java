package dev.lattice.store;

import dev.lattice.log.LogEnvironment;
import dev.lattice.log.storage.StorageFailures;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.RevocationBucket;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.BlobStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A sequencer's durable copy of the revocations, from which it restores those that the coordinators have lost. */
public final class RevocationStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(RevocationStore.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final LogEnvironment environment;
    private final BlobStore files;
    private final Map<String, RevocationBucket> unsavedBuckets = new TreeMap<>();

    /** They wait for the next write, because one in progress may lack their buckets. */
    private final List<Consumer<Boolean>> waitingCallbacks = new ArrayList<>();

    private boolean isWriting;
    private boolean isRetryScheduled;

    public RevocationStore(LogEnvironment environment, BlobStore files) {
        this.environment = environment;
        this.files = files;
    }

    /** Calls {@code onLoaded} with the readable buckets by key. */
    public void loadBuckets(Consumer<Map<String, RevocationBucket>> onLoaded) {
        environment
                .readExecutor()
                .submit(
                        () -> {
                            var buckets = new TreeMap<String, RevocationBucket>();
                            files.readBlobs().forEach((key, value) -> buckets.put(key, decodeBucket(value)));
                            return buckets;
                        },
                        onLoaded::accept,
                        failure -> {
                            LOGGER.error(
                                    "Cannot read this sequencer's copy of the revocations",
                                    StorageFailures.requireStorageFailure(failure));
                            onLoaded.accept(Map.of());
                        });
    }

    /** Writes {@code bucket} at once, or directly after the write in progress. */
    public void saveBucket(String key, RevocationBucket bucket) {
        unsavedBuckets.put(key, bucket);
        startWrite();
    }

    /** Passes {@code callback} whether every bucket so far is durable. */
    public void waitForSync(Consumer<Boolean> callback) {
        waitingCallbacks.add(callback);
        startWrite();
    }

    private void startWrite() {
        if (isWriting) {
            return;
        }
        List<Consumer<Boolean>> callbacks = List.copyOf(waitingCallbacks);
        waitingCallbacks.clear();
        if (unsavedBuckets.isEmpty()) {
            callbacks.forEach(callback -> callback.accept(true));
            return;
        }
        isWriting = true;
        var buckets = new TreeMap<>(unsavedBuckets);
        environment
                .readExecutor()
                .submit(
                        () -> {
                            var blobs = new TreeMap<String, byte[]>();
                            buckets.forEach((key, bucket) -> blobs.put(key, encodeBucket(bucket)));
                            files.writeBlobs(blobs);
                            return buckets;
                        },
                        savedBuckets -> {
                            isWriting = false;
                            savedBuckets.forEach(unsavedBuckets::remove);
                            callbacks.forEach(callback -> callback.accept(true));
                            startWrite();
                        },
                        failure -> {
                            LOGGER.error(
                                    "Cannot write this sequencer's copy of the revocations",
                                    StorageFailures.requireStorageFailure(failure));
                            isWriting = false;
                            scheduleRetry();
                            callbacks.forEach(callback -> callback.accept(false));
                            if (!waitingCallbacks.isEmpty()) {
                                startWrite();
                            }
                        });
    }

    private void scheduleRetry() {
        if (!isRetryScheduled && !unsavedBuckets.isEmpty()) {
            isRetryScheduled = true;
            environment.loop().schedule(RETRY_DELAY_NANOS, () -> {
                isRetryScheduled = false;
                startWrite();
            });
        }
    }

    private static byte[] encodeBucket(RevocationBucket bucket) {
        return StoredFormat.encodeValue(writer -> writer.writeList(bucket.revocations(), (target, stored) -> {
            stored.toRevocation().writeTo(target);
            target.writeString(stored.requester()).writeList(stored.requestIds(), ByteWriter::writeInt64);
        }));
    }

    private static RevocationBucket decodeBucket(byte[] value) {
        return new RevocationBucket(StoredFormat.openValue(value)
                .readList(reader -> StoredRevocation.fromRevocation(Revocation.readFrom(reader), reader.readString())
                        .addRequestIds(reader.readList(ByteReader::readInt64))));
    }
}
