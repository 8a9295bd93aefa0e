package dev.lattice.gateway.catalog;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.link.CatalogRequest;
import dev.lattice.protocol.link.CatalogResponse;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One page of the change feed. Shards without an owner keep their positions, and delay only a page that would be empty. */
final class FeedCall {
    /** After this time, a page that has changes is not filled any further. */
    private static final long FILL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final OwnerRounds rounds;
    private final FeedCursor cursor;
    private final String prefix;
    private final int limit;
    private final Map<String, DocumentSummary> changesById = new LinkedHashMap<>();

    FeedCall(OwnerRounds rounds, FeedCursor cursor, String prefix, int limit) {
        this.rounds = rounds;
        this.cursor = cursor;
        this.prefix = prefix;
        this.limit = limit;
    }

    CompletableFuture<Catalog.ChangePage> readRound() {
        return rounds.askOwners(limit, this::createRequest).thenCompose(this::mergeRound);
    }

    /** Unfinished passes come first, which keeps the cursor short. The others start at random, so that no shard starves. */
    private CatalogRequest createRequest(List<Integer> shards, int maxCount) {
        var positions = new ArrayList<>(shards.stream().map(cursor::getPosition).toList());
        Collections.rotate(positions, rounds.pickIndex(positions.size()));
        positions.sort(Comparator.comparing(position -> !position.isInPass()));
        return new CatalogRequest.ReadChanges(prefix, maxCount, positions);
    }

    private CompletableFuture<Catalog.ChangePage> mergeRound(OwnerRounds.Round round) {
        boolean lacksShards = round.lacksShards();
        boolean hasMore = false;
        DocumentResponse.Failure lastFailure = null;
        var responses = new ArrayList<>(round.responses());
        Collections.rotate(responses, rounds.pickIndex(Math.max(1, responses.size())));
        for (DocumentResponse response : responses) {
            if (response instanceof DocumentResponse.Failure failure
                    && failure.code().isRetryable()) {
                lastFailure = failure;
            } else {
                var changes = (CatalogResponse.Changes) OwnerRounds.requireSuccess(response);
                changes.shards().forEach(this::addChanges);
                hasMore |= changes.hasMore();
                lacksShards |= changes.lacksShards();
            }
        }
        if (changesById.isEmpty() && lastFailure != null) {
            throw new RefusalException(lastFailure);
        }
        boolean hasTime = changesById.isEmpty() ? !rounds.hasTimedOut() : rounds.getElapsedNanos() < FILL_NANOS;
        if (hasMore && hasTime && changesById.size() < limit) {
            rounds.enlargeRounds();
            return readRound();
        }
        if (changesById.isEmpty() && lacksShards && !hasMore) {
            return rounds.awaitOwners().thenCompose(done -> readRound());
        }
        return cursor.save().thenApply(text -> new Catalog.ChangePage(List.copyOf(changesById.values()), text));
    }

    private void addChanges(CatalogResponse.ShardChanges changes) {
        int count = Math.min(changes.documents().size(), limit - changesById.size());
        if (count > 0 || changes.documents().isEmpty()) {
            changes.documents().subList(0, count).forEach(document -> changesById.put(document.documentId(), document));
            cursor.setPosition(changes.advancePosition(cursor.getPosition(changes.shard()), count));
        }
    }
}
