package dev.lattice.gateway.catalog;

import dev.lattice.protocol.link.CatalogRequest;
import dev.lattice.protocol.link.CatalogResponse;
import dev.lattice.protocol.link.DocumentSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One page of a listing. A round covers the IDs up to the lowest one at which an owner has stopped. */
final class ListingCall {
    private final OwnerRounds rounds;
    private final String prefix;
    private final int limit;
    private final List<DocumentSummary> documents = new ArrayList<>();
    private String afterId;

    ListingCall(OwnerRounds rounds, String prefix, String afterId, int limit) {
        this.rounds = rounds;
        this.prefix = prefix;
        this.afterId = afterId;
        this.limit = limit;
    }

    /** Looks for one document more than {@code limit}, which shows that another page follows. */
    CompletableFuture<Catalog.Listing> readRound() {
        return rounds.askOwners(
                        limit + 1,
                        (shards, maxCount) -> new CatalogRequest.ListDocuments(prefix, afterId, maxCount, shards))
                .thenCompose(this::mergeRound);
    }

    private CompletableFuture<Catalog.Listing> mergeRound(OwnerRounds.Round round) {
        List<CatalogResponse.Documents> pages = round.responses().stream()
                .map(response -> (CatalogResponse.Documents) OwnerRounds.requireSuccess(response))
                .toList();
        if (round.lacksShards() || pages.stream().anyMatch(CatalogResponse.Documents::lacksShards)) {
            return rounds.awaitOwners().thenCompose(done -> readRound());
        }
        String lastId = pages.stream()
                .map(CatalogResponse.Documents::lastId)
                .filter(documentId -> !documentId.isEmpty())
                .min(Comparator.naturalOrder())
                .orElse("");
        pages.stream()
                .flatMap(page -> page.documents().stream())
                .filter(document -> !document.deleted()
                        && (lastId.isEmpty() || document.documentId().compareTo(lastId) <= 0))
                .sorted(Comparator.comparing(DocumentSummary::documentId))
                .forEach(documents::add);
        if (documents.size() > limit) {
            return CompletableFuture.completedFuture(new Catalog.Listing(
                    documents.subList(0, limit), documents.get(limit - 1).documentId()));
        }
        if (lastId.isEmpty() || rounds.hasTimedOut()) {
            return CompletableFuture.completedFuture(new Catalog.Listing(documents, lastId));
        }
        afterId = lastId;
        rounds.enlargeRounds();
        return readRound();
    }
}
