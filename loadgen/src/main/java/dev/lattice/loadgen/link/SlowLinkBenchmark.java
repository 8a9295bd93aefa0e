package dev.lattice.loadgen.link;

import dev.lattice.client.netty.SharedDocument;
import dev.lattice.loadgen.http.Target;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ContentCompression;
import dev.lattice.protocol.codec.DeltaCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Times pastes, downloads and opens over slow links, and the recovery from links that carry nothing. */
public final class SlowLinkBenchmark {
    /**
     * One case's figures.
     *
     * @param transferSeconds what the link needs for the bytes alone, or 0 if the case is a fault
     */
    public record Result(
            double seconds,
            double transferSeconds,
            double limitSeconds,
            int connectionFailureCount,
            boolean copiesMatch) {
        public boolean hasPassed() {
            return seconds <= limitSeconds && copiesMatch;
        }
    }

    private interface Case {
        Result runCase(String documentId) throws IOException, InterruptedException, ExecutionException;
    }

    private interface Action {
        void runAction() throws InterruptedException, ExecutionException;
    }

    private static final int KB = 1000;
    private static final long FAST_BYTES_PER_SECOND = 100_000 * KB;
    private static final int SMALL_DOCUMENT_LENGTH = 2 * KB;
    private static final int OTHER_KEYS_PER_SECOND = 5;
    private static final Duration RESET_INTERVAL = Duration.ofSeconds(3);
    private static final Duration IDLE_TIME = Duration.ofSeconds(7);
    private static final Duration CASE_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration MAX_HEALTHY_LATENCY = Duration.ofMillis(200);

    private final Target target;
    private final Map<String, Case> cases = new LinkedHashMap<>();

    public SlowLinkBenchmark(Target target) {
        if (!target.gatewayUrls().stream().allMatch(url -> url.getScheme().equals("http"))) {
            throw new IllegalArgumentException(
                    "Relays change the host name, so gatewayUrls=" + target.gatewayUrls() + " must use http");
        }
        this.target = target;
        cases.put("paste", id -> timePaste(id, 1200 * KB, 125 * KB, 1250 * KB, OTHER_KEYS_PER_SECOND, false));
        cases.put("paste-hot-room", id -> timePaste(id, 500 * KB, 125 * KB, 1250 * KB, 1500, false));
        cases.put("paste-6-kB/s", id -> timePaste(id, 60 * KB, 6 * KB, 6 * KB, OTHER_KEYS_PER_SECOND, false));
        cases.put("paste-resets", id -> timePaste(id, 1200 * KB, 125 * KB, 1250 * KB, OTHER_KEYS_PER_SECOND, true));
        cases.put("key-behind-paste", id -> timeKeyBehindPaste(id, 300 * KB, 25 * KB, false));
        cases.put("key-behind-paste-resets", id -> timeKeyBehindPaste(id, 1000 * KB, 100 * KB, true));
        cases.put("open", id -> timeOpen(id, 1000 * KB, 25 * KB, false));
        cases.put("open-resets", id -> timeOpen(id, 3000 * KB, 100 * KB, true));
        cases.put(
                "blocked-uplink-paste", id -> timeEditAfterFault(id, 1200 * KB, 10, relay -> relay.dropTraffic(false)));
        cases.put("vanished-machine-typist", id -> timeEditAfterFault(id, 1, 3, relay -> relay.dropTraffic(true)));
        cases.put("vanished-machine-reader", this::timeIdleReader);
        cases.put("delayed-machine", this::timeDelayedMachine);
    }

    /** Runs the cases {@code names}, or all if that is empty, at once and each on a document of its own. */
    public Map<String, Result> runCases(List<String> names) throws InterruptedException, ExecutionException {
        if (!cases.keySet().containsAll(names)) {
            throw new IllegalArgumentException("The cases " + names + " must be among " + cases.keySet());
        }
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            Map<String, Future<Result>> futures = new LinkedHashMap<>();
            for (String name : names.isEmpty() ? cases.keySet() : names) {
                String documentId = "slow-link-" + System.currentTimeMillis() + "-" + futures.size();
                Callable<Result> task =
                        () -> Objects.requireNonNull(cases.get(name)).runCase(documentId);
                futures.put(name, threads.submit(task));
            }
            Map<String, Result> results = new LinkedHashMap<>();
            long deadlineNanos = System.nanoTime() + CASE_TIMEOUT.toNanos();
            for (Map.Entry<String, Future<Result>> entry : futures.entrySet()) {
                try {
                    results.put(
                            entry.getKey(),
                            entry.getValue().get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
                } catch (TimeoutException exception) {
                    results.put(entry.getKey(), new Result(Double.POSITIVE_INFINITY, 0, 0, 0, false));
                }
            }
            return results;
        } finally {
            threads.shutdownNow();
        }
    }

    /** The acknowledgement is the entry itself, so the paste crosses the link in both directions. */
    private Result timePaste(
            String documentId, int length, long upRate, long downRate, int otherKeysPerSecond, boolean resets)
            throws IOException, InterruptedException, ExecutionException {
        try (var room = new SlowLinkRoom(target, documentId, SMALL_DOCUMENT_LENGTH, upRate, downRate)) {
            room.openSlowCopy().get();
            room.startOtherTypists(otherKeysPerSecond);
            double transferSeconds = (double) length / upRate + (double) length / downRate;
            return timeTransfer(
                    room,
                    transferSeconds,
                    resets,
                    () -> room.insertText(room.getSlowCopy(), length).get());
        }
    }

    private Result timeKeyBehindPaste(String documentId, int length, long rate, boolean resets)
            throws IOException, InterruptedException, ExecutionException {
        try (var room = new SlowLinkRoom(target, documentId, SMALL_DOCUMENT_LENGTH, rate, rate)) {
            room.openSlowCopy().get();
            room.startOtherTypists(OTHER_KEYS_PER_SECOND);
            return timeTransfer(room, (double) length / rate, resets, () -> {
                room.insertText(room.getOtherCopy(), length).get();
                room.insertText(room.getSlowCopy(), 1).get();
            });
        }
    }

    private Result timeOpen(String documentId, int length, long rate, boolean resets)
            throws IOException, InterruptedException, ExecutionException {
        try (var room = new SlowLinkRoom(target, documentId, length, rate, rate)) {
            room.startOtherTypists(OTHER_KEYS_PER_SECOND);
            byte[] content = DeltaCodec.encode(room.getOtherCopy().getContent().toDelta());
            int byteCount =
                    ContentCompression.compressContent(ByteChunks.wrap(content)).size();
            return timeTransfer(
                    room,
                    (double) byteCount / rate,
                    resets,
                    () -> room.openSlowCopy().get());
        }
    }

    private Result timeEditAfterFault(String documentId, int length, int limitSeconds, Consumer<ThrottledRelay> fault)
            throws IOException, InterruptedException, ExecutionException {
        try (SlowLinkRoom room = openIdleRoom(documentId, fault)) {
            return timeAction(
                    room,
                    0,
                    limitSeconds,
                    () -> room.insertText(room.getSlowCopy(), length).get());
        }
    }

    private Result timeIdleReader(String documentId) throws IOException, InterruptedException, ExecutionException {
        try (SlowLinkRoom room = openIdleRoom(documentId, relay -> relay.dropTraffic(true))) {
            return timeAction(room, 0, 10, () -> {
                long seq = room.insertText(room.getOtherCopy(), 1).get();
                while (room.getSlowCopy().getSeq() < seq) {
                    TimeUnit.MILLISECONDS.sleep(10);
                }
            });
        }
    }

    /** Types until a keystroke is fast again. The servers cannot see this delay, so only the client can avoid it. */
    private Result timeDelayedMachine(String documentId) throws IOException, InterruptedException, ExecutionException {
        try (SlowLinkRoom room = openIdleRoom(documentId, relay -> relay.delaySegments(Duration.ofMillis(150)))) {
            SharedDocument copy = room.getSlowCopy();
            return timeAction(room, 0, 5, () -> {
                long startNanos;
                do {
                    startNanos = System.nanoTime();
                    room.insertText(copy, 1).get();
                } while (System.nanoTime() - startNanos > MAX_HEALTHY_LATENCY.toNanos());
            });
        }
    }

    /** Waits until heartbeats are rarest, and then applies {@code fault} to both gateways of the client's machine. */
    private SlowLinkRoom openIdleRoom(String documentId, Consumer<ThrottledRelay> fault)
            throws IOException, InterruptedException, ExecutionException {
        var room = new SlowLinkRoom(
                target, documentId, SMALL_DOCUMENT_LENGTH, FAST_BYTES_PER_SECOND, FAST_BYTES_PER_SECOND);
        room.openSlowCopy().get();
        TimeUnit.NANOSECONDS.sleep(IDLE_TIME.toNanos());
        room.listRelaysOfCurrentHost().forEach(fault);
        return room;
    }

    private static Result timeTransfer(SlowLinkRoom room, double transferSeconds, boolean resets, Action action)
            throws InterruptedException, ExecutionException {
        if (resets) {
            room.startResets(RESET_INTERVAL);
        }
        return timeAction(room, transferSeconds, 1.25 * transferSeconds + 5, action);
    }

    private static Result timeAction(SlowLinkRoom room, double transferSeconds, double limitSeconds, Action action)
            throws InterruptedException, ExecutionException {
        long startNanos = System.nanoTime();
        action.runAction();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        return new Result(seconds, transferSeconds, limitSeconds, room.getConnectionFailureCount(), room.checkCopies());
    }
}
