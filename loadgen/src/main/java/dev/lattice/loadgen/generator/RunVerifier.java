package dev.lattice.loadgen.generator;

import dev.lattice.loadgen.check.Check;
import dev.lattice.loadgen.check.ClientHistory;
import dev.lattice.loadgen.check.DocumentChecker;
import dev.lattice.loadgen.check.DocumentDigest;
import dev.lattice.loadgen.check.DocumentHistory;
import dev.lattice.loadgen.check.DocumentReader;
import dev.lattice.loadgen.check.Violations;
import dev.lattice.loadgen.http.ParallelLoop;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.workload.RunPlan;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks every document that one generator's clients had open against what the cluster stored. */
final class RunVerifier {
    /** The requests that all generators together keep in flight: 30,000 a second at a round trip of 100 ms. */
    private static final int TOTAL_CONCURRENCY = 3000;

    private final DocumentReader reader;
    private final RunPlan plan;
    private final Violations violations;
    private final Measurements measurements;
    private final List<DocumentDigest> sharedDocuments = Collections.synchronizedList(new ArrayList<>());

    RunVerifier(DocumentReader reader, RunPlan plan, Violations violations, Measurements measurements) {
        this.reader = reader;
        this.plan = plan;
        this.violations = violations;
        this.measurements = measurements;
    }

    /** Returns the digests of the documents that have typists on other generators too, for the merge to check. */
    List<DocumentDigest> verifyDocuments(
            Map<String, List<ClientHistory>> clientsByDocument,
            List<ActiveDocument> activeDocuments,
            Consumer<String> progress)
            throws InterruptedException {
        var activeById = new HashMap<String, ActiveDocument>();
        for (ActiveDocument document : activeDocuments) {
            String documentId = document.getShare().documentId();
            activeById.put(documentId, document);
            document.recordMissingDeliveries(
                    clientsByDocument.computeIfAbsent(documentId, unused -> List.of()), measurements);
        }
        // A long log is read one page at a time, so it must start first.
        var documents = new ArrayList<>(clientsByDocument.entrySet());
        documents.sort(Comparator.comparingLong(document -> -countAppliedEntries(document.getValue())));
        progress.accept("Verifying " + documents.size() + " documents");
        try {
            ParallelLoop.forEachIndex(
                    documents.size(),
                    ParallelLoop.divideConcurrency(TOTAL_CONCURRENCY, plan.generatorCount()),
                    index -> {
                        String documentId = documents.get(index).getKey();
                        verifyDocument(documentId, documents.get(index).getValue(), activeById.get(documentId));
                    },
                    count -> progress.accept("Verifying: " + count + " of " + documents.size() + " documents"));
        } catch (UncheckedIOException exception) {
            violations.add(
                    Check.DURABILITY, "Verification stopped at an unreadable document: " + exception.getMessage());
        }
        return sharedDocuments;
    }

    private static long countAppliedEntries(List<ClientHistory> clients) {
        return clients.stream()
                .mapToLong(
                        client -> client.getLastSeq() - client.streams().get(0).getSnapshotSeq())
                .max()
                .orElse(0);
    }

    private void verifyDocument(String documentId, List<ClientHistory> clients, @Nullable ActiveDocument active) {
        var history = active == null
                ? new DocumentHistory(documentId, clients, List.of(), false)
                : new DocumentHistory(
                        documentId,
                        clients,
                        List.copyOf(active.getTypists()),
                        active.getShare().group().sharedCharacters() > 0);
        var counts = new Measurements();
        new DocumentChecker(history, reader, plan.buildUserPrefix(), violations, counts)
                .checkDocument()
                .ifPresent(digest -> {
                    if (active != null && active.getShare().shared()) {
                        sharedDocuments.add(digest);
                    } else {
                        DocumentDigest.checkAgreement(List.of(digest), violations);
                    }
                });
        synchronized (measurements) {
            measurements.addAll(counts);
        }
    }
}
