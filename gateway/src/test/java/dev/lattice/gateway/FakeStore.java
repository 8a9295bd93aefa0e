package dev.lattice.gateway;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.CatalogRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;

/** The committed logs that fake sequencers share. Edits are applied as sent, without transformation. */
public final class FakeStore {
    /** One document. */
    public static final class Log {
        final long generation;
        final List<byte[]> entries = new ArrayList<>();
        final Document content;
        final Set<String> closedClientIds = new HashSet<>();

        Log(long generation, Delta initialContent) {
            this.generation = generation;
            content = Document.fromContent(initialContent);
            entries.add(new Entry("creator", "", 0, 1, DeltaCodec.encode(initialContent)).toBytes());
        }
    }

    final Map<String, Log> logs = new HashMap<>();
    final int shardCount;
    final Set<Integer> unservedShards = new HashSet<>();

    /** Takes the document ID that has selected the shard. */
    BiFunction<String, CatalogRequest, DocumentResponse> answerCatalogRequest = (documentId, request) -> {
        throw new IllegalStateException("The test expects no request=" + request);
    };

    private long lastGeneration;

    public FakeStore() {
        this(1);
    }

    FakeStore(int shardCount) {
        this.shardCount = shardCount;
    }

    /** Creates the document, or replaces it by one with another generation. */
    public void createDocument(String documentId, Delta content) {
        logs.put(documentId, new Log(++lastGeneration, content));
    }

    public Log getLog(String documentId) {
        return Objects.requireNonNull(logs.get(documentId));
    }

    public List<byte[]> getEntries(String documentId, long afterSeq) {
        List<byte[]> entries = getLog(documentId).entries;
        return List.copyOf(entries.subList((int) afterSeq, entries.size()));
    }

    /** Appends an entry and returns its number. */
    long append(String documentId, Entry entry) {
        Log log = getLog(documentId);
        log.content.apply(DeltaCodec.decode(entry.delta()));
        log.entries.add(entry.toBytes());
        return log.entries.size();
    }
}
