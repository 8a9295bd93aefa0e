package dev.lattice.sequencer.link;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.RevocationBucket;
import dev.lattice.protocol.cluster.RevocationIndex;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.protocol.link.RequestFrame;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.RevocationWriter;
import dev.lattice.store.RevocationStore;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Carries revocations between the coordinators and the gateways, which have no link to each other. */
public final class RevocationRelay {
    private static final int RETRY_MILLIS = 500;

    private static final long AUDIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Bucket(RevocationBucket value, long fingerprint) {}

    private final EventLoop loop;
    private final MetadataStore metadata;
    private final RevocationStore localStore;
    private final RevocationWriter writer;

    /** Has its own queue, so that lost revocations use no requester's capacity. */
    private final RevocationWriter repairWriter;

    private final NavigableMap<String, Bucket> buckets = new TreeMap<>();
    private final RevocationIndex index = new RevocationIndex();
    private Consumer<OwnerMessage> gatewayBroadcast = message -> {};
    private boolean loaded;

    public RevocationRelay(EventLoop loop, MetadataStore metadata, RevocationStore localStore) {
        this.loop = loop;
        this.localStore = localStore;
        this.metadata = metadata;
        this.writer = new RevocationWriter(loop, metadata, (key, bucket) -> mergeBucket(key, bucket, gatewayBroadcast));
        this.repairWriter = new RevocationWriter(loop, metadata);
    }

    void startWatching(Runnable loadListener, Consumer<OwnerMessage> changeListener) {
        gatewayBroadcast = changeListener;
        localStore.loadBuckets(localBuckets -> {
            localBuckets.forEach((key, bucket) -> buckets.put(
                    key, new Bucket(bucket, RevocationBucket.computeFingerprint(bucket.listRevocations()))));
            localBuckets.values().forEach(bucket -> index.addRevocations(bucket.listRevocations()));
            readAndWatchTable(loadListener, changeListener);
        });
    }

    /** Reads the table before it watches, because a watch does not say when it has reported every record. */
    private void readAndWatchTable(Runnable loadListener, Consumer<OwnerMessage> changeListener) {
        metadata.readTable(MetadataTable.REVOCATIONS, table -> {
            if (table.isEmpty()) {
                loop.schedule(
                        TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS),
                        () -> readAndWatchTable(loadListener, changeListener));
                return;
            }
            var keys = new TreeSet<>(buckets.keySet());
            keys.addAll(table.get().keySet());
            keys.forEach(key -> auditBucket(key, table.get(), message -> {}));
            loaded = true;
            loadListener.run();
            metadata.watchTableWithResets(
                    MetadataTable.REVOCATIONS,
                    (key, bucket) -> mergeBucket(key, bucket.value(), changeListener),
                    key -> metadata.readRecord(
                            MetadataTable.REVOCATIONS,
                            key,
                            result -> result.ifPresent(records -> auditBucket(key, records, changeListener))));
            scheduleAudit("", changeListener);
        });
    }

    /** Returns the revocations of every bucket that is not among {@code knownFingerprints}, or nothing until they have been read. */
    Optional<OwnerMessage> listMissingRevocations(Set<Long> knownFingerprints) {
        return loaded
                ? Optional.of(new OwnerMessage.Revocations(buckets.values().stream()
                        .filter(bucket -> !knownFingerprints.contains(bucket.fingerprint()))
                        .flatMap(bucket -> bucket.value().listRevocations().stream())
                        .toList()))
                : Optional.empty();
    }

    boolean isRevoked(RequestFrame frame) {
        return frame.tokenIssuedAtMillis().isPresent()
                && index.isRevoked(frame.user(), frame.tokenIssuedAtMillis().getAsLong(), frame.documentId());
    }

    /**
     * Answers {@code Committed} once both the coordinators and this node's disk have {@code revocation}.
     *
     * @param isStored whether another sequencer has confirmed that. This one then only enforces it, which needs no coordinator
     */
    public void storeRevocation(StoredRevocation revocation, boolean isStored, Consumer<DocumentResponse> respond) {
        if (!loaded) {
            // The written bucket would replace the local copy, and a new gateway would take it for the whole table.
            respond.accept(
                    RevocationWriter.createFailure(ErrorCode.OVERLOADED, "the sequencer has not read the table"));
            return;
        }
        if (isStored) {
            enforceRevocation(revocation);
            respond.accept(new DocumentResponse.Committed(revocation.issuedBeforeMillis()));
            return;
        }
        writer.storeRevocation(revocation, response -> {
            if (response instanceof DocumentResponse.Committed) {
                localStore.waitForSync(isDurable -> respond.accept(
                        isDurable
                                ? response
                                : RevocationWriter.createFailure(
                                        ErrorCode.INTERNAL_ERROR,
                                        "it is in effect, but the sequencer's disk is full or failing")));
            } else {
                respond.accept(response);
            }
        });
    }

    /** Adds {@code revocation} to its bucket, which the coordinators' version replaces once that has it too. */
    private void enforceRevocation(StoredRevocation revocation) {
        String key = RevocationBucket.createKey(revocation.toRevocation());
        Bucket known = buckets.get(key);
        RevocationBucket bucket = known == null ? new RevocationBucket(List.of()) : known.value();
        if (bucket.findFulfilling(revocation).isEmpty()) {
            mergeBucket(
                    key,
                    new RevocationBucket(Stream.concat(bucket.revocations().stream(), Stream.of(revocation))
                            .toList()),
                    gatewayBroadcast);
        }
    }

    /** Audits the known buckets in turn, which repeats the reads and writes that have failed after a reset of the watch. */
    private void scheduleAudit(String previousKey, Consumer<OwnerMessage> changeListener) {
        loop.schedule(AUDIT_INTERVAL_NANOS, () -> {
            String key = buckets.higherKey(previousKey);
            if (key == null) {
                scheduleAudit("", changeListener);
                return;
            }
            metadata.readRecord(MetadataTable.REVOCATIONS, key, table -> {
                table.ifPresent(records -> auditBucket(key, records, changeListener));
                scheduleAudit(key, changeListener);
            });
        });
    }

    /** Stores again the revocations of bucket {@code key} that the coordinators' {@code records} have lost. */
    private void auditBucket(
            String key, Map<String, Versioned<RevocationBucket>> records, Consumer<OwnerMessage> changeListener) {
        Versioned<RevocationBucket> stored = records.get(key);
        mergeBucket(key, stored == null ? new RevocationBucket(List.of()) : stored.value(), changeListener)
                .forEach(lost -> repairWriter.storeRevocation(lost, response -> {}));
    }

    /** Adopts {@code stored}, but keeps and returns the known revocations that it has lost. */
    private List<StoredRevocation> mergeBucket(
            String key, RevocationBucket stored, Consumer<OwnerMessage> changeListener) {
        Bucket known = buckets.get(key);
        List<StoredRevocation> lostRevocations =
                known == null ? List.of() : stored.listLostRevocations(known.value(), loop.getWallClockMillis());
        var merged = new RevocationBucket(Stream.concat(stored.revocations().stream(), lostRevocations.stream())
                .toList());
        List<Revocation> revocations = merged.listRevocations();
        long fingerprint = RevocationBucket.computeFingerprint(revocations);
        buckets.put(key, new Bucket(merged, fingerprint));
        if (known == null || known.fingerprint() != fingerprint) {
            index.addRevocations(revocations);
            changeListener.accept(new OwnerMessage.Revocations(revocations));
            localStore.saveBucket(key, merged);
        }
        return lostRevocations;
    }
}
