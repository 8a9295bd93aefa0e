package dev.lattice.sequencer.link;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.RevocationBucket;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.RevocationWriter;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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
    private final RevocationWriter writer;

    /** Has its own queue, so that lost revocations use no requester's capacity. */
    private final RevocationWriter repairWriter;

    private final NavigableMap<String, Bucket> buckets = new TreeMap<>();
    private boolean loaded;

    public RevocationRelay(EventLoop loop, MetadataStore metadata) {
        this.loop = loop;
        this.metadata = metadata;
        this.writer = new RevocationWriter(loop, metadata);
        this.repairWriter = new RevocationWriter(loop, metadata);
    }

    /** Reads the table before it watches, because a watch does not say when it has reported every record. */
    void startWatching(Runnable loadListener, Consumer<OwnerMessage> changeListener) {
        metadata.readTable(MetadataTable.REVOCATIONS, table -> {
            if (table.isEmpty()) {
                loop.schedule(
                        TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS), () -> startWatching(loadListener, changeListener));
                return;
            }
            table.get().forEach((key, bucket) -> mergeBucket(key, bucket.value(), message -> {}));
            loaded = true;
            loadListener.run();
            metadata.watchTableWithResets(
                    MetadataTable.REVOCATIONS,
                    (key, bucket) -> mergeBucket(key, bucket.value(), changeListener),
                    () -> metadata.readTable(
                            MetadataTable.REVOCATIONS,
                            result -> result.ifPresent(records -> List.copyOf(buckets.keySet())
                                    .forEach(key -> auditBucket(key, records, changeListener)))));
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

    void storeRevocation(StoredRevocation revocation, Consumer<DocumentResponse> respond) {
        writer.storeRevocation(revocation, respond);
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
            changeListener.accept(new OwnerMessage.Revocations(revocations));
        }
        return lostRevocations;
    }
}
