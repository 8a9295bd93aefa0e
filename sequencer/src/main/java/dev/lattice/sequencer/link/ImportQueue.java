package dev.lattice.sequencer.link;

import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.EventLoop;
import dev.lattice.sequencer.shard.Failures;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The backlog of a node's creations and their parts, which keeps them from delaying keystrokes. Users take turns, and only a
 * <em>window</em> of requests runs. A request passes through the same event loops, links and journals as a keystroke, so
 * the window halves when all of a round trip take much longer than the fastest, and otherwise grows. See journal/imports.md.
 */
public final class ImportQueue {
    /** How much longer than the fastest recent request one may take. */
    static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** While the store lags, requests start this far apart. It never stops them, because a person may be waiting. */
    static final long LAGGING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Half of the time for which a gateway repeats a request. */
    static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    static final int MAX_WINDOW = 128;

    /** These delay a keystroke by a few milliseconds, so a smaller window would not help a node that is slow for other reasons. */
    private static final int MIN_WINDOW = 4;

    /** A request leaves the window after this time, so that a shard without a quorum does not block the others. */
    private static final long MAX_RUNNING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The fastest request counts for one to two of these periods. */
    private static final long BASELINE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final class Request {
        final Responder respond;
        final Consumer<Responder> handler;
        final long arrivalNanos;
        long startNanos;

        Request(Responder respond, Consumer<Responder> handler, long arrivalNanos) {
            this.respond = respond;
            this.handler = handler;
            this.arrivalNanos = arrivalNanos;
        }
    }

    private final EventLoop loop;
    private final BooleanSupplier isStoreLagging;
    private final BooleanSupplier hasArchiveCredit;

    /** In the order of the users' turns. Their memory budgets bound the queues. A user whose requests have expired keeps its turn for a retry. */
    private final Map<String, ArrayDeque<Request>> queuesByUser = new LinkedHashMap<>();

    private final Set<Request> runningRequests = new LinkedHashSet<>();
    private int waitingCount;
    private double window = MIN_WINDOW;
    private long lastStartNanos = -LAGGING_INTERVAL_NANOS;
    private long lastDecreaseNanos = -1;

    /** The end of the first of the latest consecutive slow requests, or {@code Long.MAX_VALUE}. */
    private long slowSinceNanos = Long.MAX_VALUE;

    private long periodStartNanos;
    private long minNanos = Long.MAX_VALUE;
    private long previousMinNanos = Long.MAX_VALUE;
    private boolean isStarting;
    private boolean isTimerPending;

    public ImportQueue(EventLoop loop, BooleanSupplier isStoreLagging, BooleanSupplier hasArchiveCredit) {
        this.loop = loop;
        this.isStoreLagging = isStoreLagging;
        this.hasArchiveCredit = hasArchiveCredit;
    }

    /** Runs {@code handler} in its turn, or answers that the node is overloaded. */
    void addRequest(Responder respond, Consumer<Responder> handler) {
        queuesByUser
                .computeIfAbsent(respond.job().getUser(), user -> new ArrayDeque<>())
                .add(new Request(respond, handler, loop.getNanoTime()));
        waitingCount++;
        startRequests();
    }

    private void startRequests() {
        // A handler may answer at once.
        if (isStarting) {
            return;
        }
        isStarting = true;
        try {
            while (waitingCount > 0 && hasRoom()) {
                startRequest(takeNextRequest());
            }
        } finally {
            isStarting = false;
        }
        if (waitingCount > 0 && !isTimerPending) {
            isTimerPending = true;
            loop.schedule(LAGGING_INTERVAL_NANOS, this::handleTimer);
        }
    }

    private void handleTimer() {
        isTimerPending = false;
        long nowNanos = loop.getNanoTime();
        runningRequests.removeIf(request -> nowNanos - request.startNanos > MAX_RUNNING_NANOS);
        var expiredRequests = new ArrayDeque<Request>();
        for (ArrayDeque<Request> queue : queuesByUser.values()) {
            while (!queue.isEmpty() && nowNanos - queue.element().arrivalNanos > WAIT_TIMEOUT_NANOS) {
                expiredRequests.add(queue.remove());
            }
        }
        waitingCount -= expiredRequests.size();
        expiredRequests.forEach(ImportQueue::refuseRequest);
        startRequests();
    }

    private boolean hasRoom() {
        return runningRequests.size() < (int) window
                && hasArchiveCredit.getAsBoolean()
                && (!isStoreLagging.getAsBoolean() || loop.getNanoTime() - lastStartNanos >= LAGGING_INTERVAL_NANOS);
    }

    private Request takeNextRequest() {
        var turns = queuesByUser.entrySet().iterator();
        String user;
        ArrayDeque<Request> queue;
        do {
            Map.Entry<String, ArrayDeque<Request>> turn = turns.next();
            user = turn.getKey();
            queue = turn.getValue();
            turns.remove();
        } while (queue.isEmpty());
        Request request = queue.remove();
        waitingCount--;
        if (!queue.isEmpty()) {
            queuesByUser.put(user, queue);
        }
        return request;
    }

    private void startRequest(Request request) {
        if (request.respond.job().isCancelled()) {
            refuseRequest(request);
            return;
        }
        lastStartNanos = loop.getNanoTime();
        request.startNanos = lastStartNanos;
        runningRequests.add(request);
        request.handler.accept(new Responder(request.respond.job(), response -> {
            // A refusal needs no commit, so its duration says nothing about one.
            if (response instanceof DocumentResponse.Committed) {
                adjustWindow(request.startNanos);
            }
            runningRequests.remove(request);
            request.respond.accept(response);
            startRequests();
        }));
    }

    private static void refuseRequest(Request request) {
        request.respond.accept(Failures.createOverloaded("it has a backlog of creations"));
    }

    /**
     * The window halves at most once per round trip, and grows by one per round trip in which requests wait. A queue that it
     * causes delays the next round trip too, whereas a pause or a slow sync does not.
     */
    private void adjustWindow(long startNanos) {
        long nowNanos = loop.getNanoTime();
        if (nowNanos - periodStartNanos > BASELINE_PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            previousMinNanos = minNanos;
            minNanos = Long.MAX_VALUE;
        }
        minNanos = Math.min(minNanos, nowNanos - startNanos);
        if (nowNanos - startNanos - Math.min(minNanos, previousMinNanos) <= TARGET_DELAY_NANOS) {
            slowSinceNanos = Long.MAX_VALUE;
            window = waitingCount == 0 ? window : Math.min(MAX_WINDOW, window + 1 / window);
        } else if (slowSinceNanos == Long.MAX_VALUE) {
            slowSinceNanos = nowNanos;
        } else if (startNanos >= slowSinceNanos && startNanos > lastDecreaseNanos) {
            lastDecreaseNanos = nowNanos;
            window = Math.max(MIN_WINDOW, window / 2);
        }
    }
}
