package dev.lattice.simulation.workload;

import dev.lattice.gateway.catalog.Catalog;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentSummary;
import dev.lattice.runtime.budget.Job;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A backend that follows the change feed and lists documents, through random gateways. An empty page and a complete listing
 * must show every change that had committed {@link #MAX_LAG} before the request.
 */
final class FeedConsumer {
    private static final Duration MAX_LAG = Duration.ofSeconds(5);
    private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(20);

    private record CommittedState(long timeNanos, List<DocumentSummary> documents) {}

    private final SimulatedCluster cluster;
    private final ScheduleContext context;
    private final String prefix;
    private final ArrayDeque<CommittedState> recentStates = new ArrayDeque<>();
    private final Map<String, DocumentSummary> knownDocuments = new HashMap<>();
    private List<DocumentSummary> requiredDocuments = List.of();
    private String cursor = "";
    private long requestNumber;
    private long currentAsOfNanos = Long.MIN_VALUE;
    private boolean isDraining;

    FeedConsumer(SimulatedCluster cluster, String prefix) {
        this.cluster = cluster;
        this.context = cluster.getContext();
        this.prefix = prefix;
    }

    /** Ends the idle times. */
    void startDraining() {
        isDraining = true;
        readChanges();
    }

    /** Returns whether a request that began after {@code timeNanos} has had an empty page. */
    boolean isCurrentAsOf(long timeNanos) {
        return currentAsOfNanos > timeNanos;
    }

    void checkConvergence() {
        List<DocumentSummary> expected = listCommittedDocuments();
        if (!Set.copyOf(knownDocuments.values()).equals(Set.copyOf(expected))) {
            throw new AssertionError("The feed of prefix=%s ended with %s, expected %s"
                    .formatted(prefix, knownDocuments.values(), expected));
        }
    }

    void readChanges() {
        long startNanos = context.getNanoTime();
        recentStates.add(new CommittedState(startNanos, listCommittedDocuments()));
        while (recentStates.element().timeNanos() <= startNanos - MAX_LAG.toNanos()) {
            requiredDocuments = recentStates.remove().documents();
        }
        int limit = 1 << context.getRandom().nextInt(6);
        String sentCursor = cursor;
        sendRequest(catalog -> catalog.readChanges(createJob(), prefix, sentCursor, limit), page -> {
            if (page.changes().size() > limit) {
                throw new AssertionError("A page of the feed exceeds limit=" + limit + ": " + page);
            }
            page.changes().forEach(this::applyChange);
            cursor = page.cursor();
            if (!page.changes().isEmpty()) {
                readChanges();
                return;
            }
            requireDocuments("feed", knownDocuments, false);
            currentAsOfNanos = startNanos;
            if (!isDraining && context.getRandom().nextInt(4) == 0) {
                listDocuments("", new HashMap<>());
            } else {
                scheduleRead();
            }
        });
    }

    private void listDocuments(String afterId, Map<String, DocumentSummary> listed) {
        int limit = 1 << context.getRandom().nextInt(6);
        sendRequest(catalog -> catalog.listDocuments(createJob(), prefix, afterId, limit), page -> {
            String previousId = afterId;
            for (DocumentSummary document : page.documents()) {
                checkSummary(document);
                if (document.deleted() || document.documentId().compareTo(previousId) <= 0) {
                    throw new AssertionError("A listing has " + document + " after id=" + previousId);
                }
                previousId = document.documentId();
                listed.put(previousId, document);
            }
            if (page.next().isEmpty()) {
                requireDocuments("listing", listed, true);
                scheduleRead();
            } else {
                listDocuments(page.next(), listed);
            }
        });
    }

    /** A timeout or a retryable refusal discards the request, and continues from the cursor. */
    private <T> void sendRequest(Function<Catalog, CompletableFuture<T>> call, Consumer<T> onPage) {
        long number = scheduleRead(
                RequestSender.RETRY_TIMEOUT.multipliedBy(1 + context.getRandom().nextInt(6)));
        context.pickElement(cluster.getGateways())
                .callCatalog(
                        call,
                        (page, failure) ->
                                // A future would swallow a violation.
                                context.getSimulation().schedule(0, () -> {
                                    if (number != requestNumber) {
                                        return;
                                    } else if (page != null) {
                                        onPage.accept(page);
                                    } else {
                                        handleFailure(
                                                failure instanceof CompletionException ? failure.getCause() : failure);
                                    }
                                }));
    }

    private void handleFailure(@Nullable Throwable failure) {
        if (!(failure instanceof RefusalException refusal)) {
            throw new AssertionError("A call of the catalog failed", failure);
        }
        context.countPath("feed.failure." + refusal.getCode().getWireName());
        if (refusal.getCode() == ErrorCode.CURSOR_EXPIRED
                && cluster.getCommitCheck().hasRecoveredShard()) {
            cursor = "";
            knownDocuments.clear();
        } else if (!refusal.getCode().isRetryable()) {
            throw new AssertionError("The catalog refused a valid call", refusal);
        }
        scheduleRead();
    }

    private void scheduleRead() {
        scheduleRead(isDraining ? Duration.ofMillis(200) : context.pickDuration(MAX_IDLE_TIME, 10));
    }

    /** Supersedes the pending request or read, and returns the number that stays current until the next call. */
    private long scheduleRead(Duration delay) {
        long number = ++requestNumber;
        context.getSimulation().schedule(delay.toNanos(), () -> {
            if (number == requestNumber) {
                readChanges();
            }
        });
        return number;
    }

    private void applyChange(DocumentSummary change) {
        checkSummary(change);
        context.countPath(change.deleted() ? "feed.deletion" : "feed.change");
        knownDocuments.put(change.documentId(), change);
    }

    private void checkSummary(DocumentSummary document) {
        if (!document.documentId().startsWith(prefix)
                || !reflectsState(summarize(cluster.getCommitCheck().getHistory(document.documentId())), document)) {
            throw new AssertionError(
                    "The catalog of prefix=" + prefix + " reported what has not committed: " + document);
        }
    }

    private void requireDocuments(String source, Map<String, DocumentSummary> actualDocuments, boolean omitsDeleted) {
        for (DocumentSummary required : requiredDocuments) {
            DocumentSummary actual = actualDocuments.get(required.documentId());
            boolean mayBeAbsent = omitsDeleted
                    && cluster.getCommitCheck()
                            .getHistory(required.documentId())
                            .isDeleted();
            if (actual == null ? !mayBeAbsent : !reflectsState(actual, required)) {
                throw new AssertionError(
                        "The %s of prefix=%s has %s instead of %s".formatted(source, prefix, actual, required));
            }
        }
        context.countPath(source + ".checked");
    }

    private static boolean reflectsState(DocumentSummary later, DocumentSummary earlier) {
        return later.seq() >= earlier.seq()
                && (later.deleted() || (!earlier.deleted() && (later.frozen() || !earlier.frozen())));
    }

    private List<DocumentSummary> listCommittedDocuments() {
        return cluster.getCommitCheck().listHistories().stream()
                .filter(history -> history.getDocumentId().startsWith(prefix))
                .map(FeedConsumer::summarize)
                .toList();
    }

    private static DocumentSummary summarize(DocumentHistory history) {
        return new DocumentSummary(
                history.getDocumentId(),
                history.getCommittedSeq(),
                history.isDeleted(),
                history.isFrozen() && !history.isDeleted());
    }

    private static Job createJob() {
        return Job.createUnmetered("backend");
    }
}
