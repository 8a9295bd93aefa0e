package dev.lattice.loadgen.noisy;

import dev.lattice.client.ClientSettings;
import dev.lattice.client.DocumentListener;
import dev.lattice.client.ReceivedEntry;
import dev.lattice.client.netty.LatticeClient;
import dev.lattice.client.netty.SharedDocument;
import dev.lattice.loadgen.http.GatewayApi;
import dev.lattice.loadgen.http.Target;
import dev.lattice.ot.Delta;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/** The users beside the heavy one. Typists keep typing, and newcomers each open a cold document, type one key and export it. */
final class OrdinaryUsers implements AutoCloseable {
    private static final int ROOM_COUNT = 12;
    private static final int KEYS_PER_SECOND = 10 * ROOM_COUNT;
    private static final int KEYS_PER_NEWCOMER = KEYS_PER_SECOND / 2;
    private static final int ROOM_LENGTH = 50_000;
    private static final List<Integer> COLD_LENGTHS = List.of(1_300_000, 200_000);

    /** How long an unfinished open or keystroke is awaited after the end of a case. */
    private static final Duration FINISH_TIMEOUT = Duration.ofSeconds(10);

    /** @param unfinishedCount the keystrokes that never arrived, and the newcomers with a failed or unfinished step */
    record Result(long keyP99Millis, long maxOpenMillis, long maxFirstKeyMillis, int unfinishedCount) {}

    private record Room(SharedDocument typist, Queue<Long> unseenKeyNanos) {}

    private final Target target;
    private final HttpClient httpClient;
    private final String prefix;
    private final int keyCount;
    private final List<LatticeClient> clients = new ArrayList<>();
    private final List<Room> rooms = new ArrayList<>();
    private final List<LatticeClient> newcomers = new ArrayList<>();
    private final Histogram keyMillis = new SynchronizedHistogram(3);
    private final Histogram openMillis = new SynchronizedHistogram(3);
    private final Histogram firstKeyMillis = new SynchronizedHistogram(3);
    private final Semaphore seenKeys = new Semaphore(0);

    OrdinaryUsers(Target target, String prefix, Duration duration) throws IOException {
        this.target = target;
        this.prefix = prefix;
        httpClient = target.createHttpClient();
        keyCount = (int) duration.toSeconds() * KEYS_PER_SECOND;
        var api = new GatewayApi(target);
        for (int index = 0; index < keyCount / KEYS_PER_NEWCOMER; index++) {
            api.createDocument(getColdId(index), COLD_LENGTHS.get(index % COLD_LENGTHS.size()));
            newcomers.add(createClient(getColdId(index)));
        }
        for (int index = 0; index < ROOM_COUNT; index++) {
            api.createDocument(prefix + "-room-" + index, ROOM_LENGTH);
            rooms.add(openRoom(prefix + "-room-" + index));
        }
    }

    /** Types and opens on a fixed schedule, and measures from the scheduled times. */
    Result measureLatency() throws InterruptedException {
        long startNanos = System.nanoTime();
        List<CompletableFuture<?>> visits = new ArrayList<>();
        for (int index = 0; index < keyCount; index++) {
            long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / KEYS_PER_SECOND;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            Room room = rooms.get(index % ROOM_COUNT);
            room.unseenKeyNanos().add(dueNanos);
            var unused = room.typist().edit(content -> Delta.insertAt(0, "x"));
            if (index % KEYS_PER_NEWCOMER == KEYS_PER_NEWCOMER / 2) {
                visits.add(visitColdDocument(visits.size(), dueNanos));
            }
        }
        long deadlineNanos = System.nanoTime() + FINISH_TIMEOUT.toNanos();
        seenKeys.tryAcquire(keyCount, FINISH_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        int unfinishedCount = 0;
        for (CompletableFuture<?> visit : visits) {
            try {
                visit.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (ExecutionException | TimeoutException exception) {
                unfinishedCount++;
            }
        }
        for (Room room : rooms) {
            unfinishedCount += room.unseenKeyNanos().size();
            room.unseenKeyNanos().forEach(dueNanos -> recordMillis(keyMillis, dueNanos));
        }
        return new Result(
                keyMillis.getValueAtPercentile(99),
                openMillis.getMaxValue(),
                firstKeyMillis.getMaxValue(),
                unfinishedCount);
    }

    @Override
    public void close() {
        clients.forEach(LatticeClient::close);
    }

    private CompletableFuture<?> visitColdDocument(int index, long dueNanos) {
        return newcomers
                .get(index)
                .openDocument(getColdId(index))
                .thenCompose(copy -> {
                    recordMillis(openMillis, dueNanos);
                    long openedNanos = System.nanoTime();
                    return copy.edit(content -> Delta.insertAt(0, "x"))
                            .thenRun(() -> recordMillis(firstKeyMillis, openedNanos));
                })
                .thenCompose(saved -> exportDocument(index));
    }

    private CompletableFuture<?> exportDocument(int index) {
        String documentId = getColdId(index);
        URI url = target.gatewayUrls()
                .get(index / COLD_LENGTHS.size() % target.gatewayUrls().size())
                .resolve("/v1/documents/" + documentId + "/export");
        HttpRequest request = HttpRequest.newBuilder(url)
                .header("Authorization", "Bearer " + target.tokens().issueEditorToken(documentId, documentId))
                .build();
        return httpClient
                .sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .thenAccept(response -> {
                    if (response.statusCode() != 200) {
                        throw new IllegalStateException(url + " answered status=" + response.statusCode());
                    }
                });
    }

    private Room openRoom(String documentId) {
        SharedDocument typist =
                createClient(documentId).openDocument(documentId).join();
        typist.edit(content -> Delta.insertAt(0, "x")).join();
        var room = new Room(typist, new ConcurrentLinkedQueue<>());
        createClient(documentId)
                .openDocument(documentId, new DocumentListener() {
                    @Override
                    public void onEntry(ReceivedEntry entry) {
                        // Entry 2 loaded the document, and a later one may hold several keys.
                        for (int count = entry.getSeq() > 2 ? entry.getDelta().getInsertedLength() : 0;
                                count > 0;
                                count--) {
                            recordMillis(keyMillis, room.unseenKeyNanos().remove());
                            seenKeys.release();
                        }
                    }
                })
                .join();
        return room;
    }

    private LatticeClient createClient(String documentId) {
        String token = target.tokens().issueEditorToken(prefix + "-user-" + clients.size(), documentId);
        var client = new LatticeClient(ClientSettings.forGateways(target.gatewayUrls()), () -> token);
        clients.add(client);
        return client;
    }

    private String getColdId(int index) {
        return prefix + "-cold-" + index;
    }

    private static void recordMillis(Histogram histogram, long startNanos) {
        histogram.recordValue(Math.max(0, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
    }
}
