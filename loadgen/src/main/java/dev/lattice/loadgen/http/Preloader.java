package dev.lattice.loadgen.http;

import dev.lattice.loadgen.typing.ContractText;
import dev.lattice.loadgen.workload.StoredDocuments;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Creates the stored documents of a workload. Documents that exist are left alone, so a preload can be repeated. */
public final class Preloader {
    private static final int MAX_CONCURRENCY = 32;
    private static final int TOTAL_CONCURRENCY = 1024;

    private final GatewayApi api;
    private final StoredDocuments stored;
    private final LongAdder createdDocuments = new LongAdder();
    private final LongAdder createdCharacters = new LongAdder();

    public Preloader(GatewayApi api, StoredDocuments stored) {
        this.api = api;
        this.stored = stored;
    }

    /** Returns how many documents each of {@code processCount} processes should create at a time. */
    public static int computeConcurrency(int processCount) {
        return Math.min(MAX_CONCURRENCY, ParallelLoop.divideConcurrency(TOTAL_CONCURRENCY, processCount));
    }

    /** Creates part {@code partIndex} of {@code partCount} equal parts of the documents. */
    public void preloadPart(int partIndex, int partCount, int concurrency, Consumer<String> progress)
            throws InterruptedException {
        int count = (stored.largeDocuments() + stored.documents() - partIndex + partCount - 1) / partCount;
        long startNanos = System.nanoTime();
        ParallelLoop.forEachIndex(
                count,
                concurrency,
                index -> createDocument(partIndex + index * partCount),
                doneCount -> progress.accept("Preloading: " + doneCount + " of " + count + " documents"));
        progress.accept(String.format(
                Locale.ROOT,
                "Preloaded %,d documents with %,d characters in %.1f s; %,d existed",
                createdDocuments.sum(),
                createdCharacters.sum(),
                (System.nanoTime() - startNanos) / 1e9,
                count - createdDocuments.sum()));
    }

    /** The large documents come first, so that the others push them out of the caches before they are opened. */
    private void createDocument(int index) {
        boolean isLarge = index < stored.largeDocuments();
        String documentId =
                isLarge ? stored.getLargeDocumentId(index) : stored.getDocumentId(index - stored.largeDocuments());
        int characters = isLarge
                ? stored.largeCharacters()
                : ContractText.drawLength(documentId, stored.characters(), stored.characterSigma());
        if (api.createDocument(documentId, characters)) {
            createdDocuments.increment();
            createdCharacters.add(characters);
        }
    }
}
