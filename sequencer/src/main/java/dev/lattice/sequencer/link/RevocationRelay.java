package dev.lattice.sequencer.link;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.RevocationBucket;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.RevocationWriter;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Carries revocations between the coordinators and the gateways, which have no link to each other. */
public final class RevocationRelay {
    private static final int RETRY_MILLIS = 500;

    private final EventLoop loop;
    private final MetadataStore metadata;
    private final RevocationWriter writer;
    private final Map<String, Versioned<RevocationBucket>> buckets = new TreeMap<>();
    private boolean loaded;

    public RevocationRelay(EventLoop loop, MetadataStore metadata) {
        this.loop = loop;
        this.metadata = metadata;
        this.writer = new RevocationWriter(loop, metadata);
    }

    /** Reads the table before it watches, because a watch does not say when it has reported every record. */
    void startWatching(Consumer<OwnerMessage> listener) {
        metadata.readTable(MetadataTable.REVOCATIONS, table -> {
            if (table.isEmpty()) {
                loop.schedule(TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS), () -> startWatching(listener));
                return;
            }
            buckets.putAll(table.get());
            loaded = true;
            createFullList().ifPresent(listener);
            metadata.watchTable(MetadataTable.REVOCATIONS, (key, bucket) -> {
                Versioned<RevocationBucket> known = buckets.get(key);
                if (known == null || known.version() != bucket.version()) {
                    buckets.put(key, bucket);
                    listener.accept(new OwnerMessage.Revocations(bucket.value().listRevocations()));
                }
            });
        });
    }

    /** Returns every revocation, or nothing until they have been read. */
    Optional<OwnerMessage> createFullList() {
        return loaded
                ? Optional.of(new OwnerMessage.Revocations(buckets.values().stream()
                        .flatMap(bucket -> bucket.value().listRevocations().stream())
                        .toList()))
                : Optional.empty();
    }

    void storeRevocation(StoredRevocation revocation, Consumer<DocumentResponse> respond) {
        writer.storeRevocation(
                revocation,
                failure -> respond.accept(failure.isEmpty() ? new DocumentResponse.Committed(0) : failure.get()));
    }
}
