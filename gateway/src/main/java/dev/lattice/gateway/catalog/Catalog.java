package dev.lattice.gateway.catalog;

import dev.lattice.gateway.routing.RequestClient;
import dev.lattice.protocol.link.DocumentSummary;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.budget.Job;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Lists documents and reads the change feed, by asking each sequencer once per round. See journal/listing-and-change-feed.md. */
public record Catalog(EventLoop loop, Network network, RequestClient requests) {
    /** @param next the {@code afterId} of the following page, or empty at the end */
    public record Listing(List<DocumentSummary> documents, String next) {}

    /** @param cursor continues after {@code changes} */
    public record ChangePage(List<DocumentSummary> changes, String cursor) {}

    /** Returns up to {@code limit} documents after {@code afterId}. The future fails with a {@link RefusalException}. */
    public CompletableFuture<Listing> listDocuments(Job job, String prefix, String afterId, int limit) {
        return new ListingCall(new OwnerRounds(this, job), prefix, afterId, limit).readRound();
    }

    /** Returns up to {@code limit} changes after {@code cursor}, or from the start if that is empty. */
    public CompletableFuture<ChangePage> readChanges(Job job, String prefix, String cursor, int limit) {
        var rounds = new OwnerRounds(this, job);
        return FeedCursor.load(rounds, prefix, cursor)
                .thenCompose(loaded -> new FeedCall(rounds, loaded, prefix, limit).readRound());
    }
}
