package dev.lattice.loadgen.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lattice.loadgen.BenchJson;
import dev.lattice.loadgen.typing.ContractText;
import dev.lattice.loadgen.workload.StoredDocuments;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.DeltaJson;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Creates the stored documents of a workload. Documents that exist are left alone, so a preload can be repeated. */
public final class Preloader {
    private static final int MAX_CONCURRENCY = 64;
    private static final int TOTAL_CONCURRENCY = 1024;
    private static final double EDITED_SHARE = 0.05;
    private static final int MAX_EDIT_CHARACTERS = 40;

    private final GatewayApi api;
    private final StoredDocuments stored;
    private final LongAdder createdDocuments = new LongAdder();
    private final LongAdder createdCharacters = new LongAdder();
    private final LongAdder addedEdits = new LongAdder();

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
        // A gateway's event loop admits about 350 contracts a second from one user.
        ThreadLocal<GatewayApi> users = ThreadLocal.withInitial(api::withNewUser);
        ParallelLoop.forEachIndex(
                count,
                concurrency,
                index -> createDocument(users.get(), partIndex + index * partCount),
                doneCount -> progress.accept("Preloading: " + doneCount + " of " + count + " documents"));
        progress.accept(String.format(
                Locale.ROOT,
                "Preloaded %,d documents with %,d characters and %,d edits in %.1f s; %,d existed",
                createdDocuments.sum(),
                createdCharacters.sum(),
                addedEdits.sum(),
                (System.nanoTime() - startNanos) / 1e9,
                count - createdDocuments.sum()));
    }

    /** The large documents come first, so that the others push them out of the caches before they are opened. */
    private void createDocument(GatewayApi user, int index) {
        boolean isLarge = index < stored.largeDocuments();
        String documentId =
                isLarge ? stored.getLargeDocumentId(index) : stored.getDocumentId(index - stored.largeDocuments());
        int characters = isLarge
                ? stored.largeCharacters()
                : ContractText.drawLength(documentId, stored.characters(), stored.characterSigma());
        if (user.createDocument(documentId, characters)) {
            createdDocuments.increment();
            createdCharacters.add(characters);
            addHistory(user, documentId);
        }
    }

    /** Types a preamble, a few words per edit. Edit counts are exponentially distributed, and depend only on the ID. */
    private void addHistory(GatewayApi user, String documentId) {
        var random = new SplittableRandom(~documentId.hashCode());
        long editCount = random.nextDouble() < EDITED_SHARE
                ? Math.round(random.nextExponential() * stored.meanEdits() / EDITED_SHARE)
                : 0;
        int index = 0;
        for (long clientSeq = 1; clientSeq <= editCount; clientSeq++) {
            String text = ContractText.drawPassage(random, random.nextInt(2, MAX_EDIT_CHARACTERS));
            ObjectNode edit = BenchJson.MAPPER
                    .createObjectNode()
                    .put("clientId", "preload")
                    .put("clientSeq", clientSeq)
                    .put("baseSeq", clientSeq)
                    .set("delta", DeltaJson.toJson(Delta.insertAt(index, text)));
            user.sendChange("POST", documentId + "/edits", edit.toString());
            index += text.length();
        }
        addedEdits.add(editCount);
    }
}
