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
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Carries revocations between the coordinators and the gateways, which have no link to each other. */
public final class RevocationRelay {
    private static final int RETRY_MILLIS = 500;

    private record Bucket(long version, List<Revocation> revocations, long fingerprint) {}

    private final EventLoop loop;
    private final MetadataStore metadata;
    private final RevocationWriter writer;
    private final Map<String, Bucket> buckets = new TreeMap<>();
    private boolean loaded;

    public RevocationRelay(EventLoop loop, MetadataStore metadata) {
        this.loop = loop;
        this.metadata = metadata;
        this.writer = new RevocationWriter(loop, metadata);
    }

    /** Reads the table before it watches, because a watch does not say when it has reported every record. */
    void startWatching(Runnable loadListener, Consumer<OwnerMessage> changeListener) {
        metadata.readTable(MetadataTable.REVOCATIONS, table -> {
            if (table.isEmpty()) {
                loop.schedule(
                        TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS), () -> startWatching(loadListener, changeListener));
                return;
            }
            table.get().forEach(this::putBucket);
            loaded = true;
            loadListener.run();
            metadata.watchTable(MetadataTable.REVOCATIONS, (key, bucket) -> {
                Bucket known = buckets.get(key);
                if (known == null || known.version() != bucket.version()) {
                    changeListener.accept(new OwnerMessage.Revocations(putBucket(key, bucket)));
                }
            });
        });
    }

    /** Returns the revocations of every bucket that is not among {@code knownFingerprints}, or nothing until they have been read. */
    Optional<OwnerMessage> listMissingRevocations(Set<Long> knownFingerprints) {
        return loaded
                ? Optional.of(new OwnerMessage.Revocations(buckets.values().stream()
                        .filter(bucket -> !knownFingerprints.contains(bucket.fingerprint()))
                        .flatMap(bucket -> bucket.revocations().stream())
                        .toList()))
                : Optional.empty();
    }

    void storeRevocation(StoredRevocation revocation, Consumer<DocumentResponse> respond) {
        writer.storeRevocation(revocation, respond);
    }

    private List<Revocation> putBucket(String key, Versioned<RevocationBucket> stored) {
        List<Revocation> revocations = stored.value().listRevocations();
        buckets.put(key, new Bucket(stored.version(), revocations, RevocationBucket.computeFingerprint(revocations)));
        return revocations;
    }
}
