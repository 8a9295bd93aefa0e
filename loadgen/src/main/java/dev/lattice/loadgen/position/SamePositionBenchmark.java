package dev.lattice.loadgen.position;

import dev.lattice.client.ClientEnvironment;
import dev.lattice.client.ClientSettings;
import dev.lattice.client.netty.WebSocketTransport;
import dev.lattice.loadgen.check.DocumentReader.StoredContent;
import dev.lattice.loadgen.cluster.ClusterControl;
import dev.lattice.loadgen.http.GatewayApi;
import dev.lattice.loadgen.http.Target;
import dev.lattice.loadgen.link.DelayedTransport;
import dev.lattice.runtime.netty.NettyEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Lets the typists of each room type at one index over delayed links, and checks that every run stays contiguous. */
public final class SamePositionBenchmark implements AutoCloseable {
    private static final int MIN_ROUND_TRIP_MILLIS = 30;
    private static final int MAX_ROUND_TRIP_MILLIS = 300;
    private static final int INITIAL_CHARACTERS = 200;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration FAULT_DELAY = Duration.ofMillis(800);

    /** The first letter of each typist's alphabet: Latin, Latin capitals, Cyrillic and Cyrillic capitals. */
    private static final String FIRST_LETTERS = "aA\u0430\u0410";

    /** {@code problems} is empty if the run passed. */
    public record Result(int typistCount, int runCount, int splitRunCount, List<String> problems) {}

    private record Room(String documentId, String initialText, List<RunTypist> typists) {}

    private final NettyEventLoop loop = new NettyEventLoop("same-position");
    private final List<Room> rooms = new ArrayList<>();
    private final Target target;
    private final GatewayApi api;
    private final WebSocketTransport transport;
    private final SplittableRandom random;
    private final Consumer<String> progress;

    public SamePositionBenchmark(Target target, long seed, Consumer<String> progress) throws IOException {
        this.target = target;
        this.api = new GatewayApi(target);
        this.transport = new WebSocketTransport(loop, target.createSslContext());
        this.random = new SplittableRandom(seed);
        this.progress = progress;
    }

    /**
     * Runs {@code roundCount} rounds, in each of which every typist types one run.
     *
     * @param cluster if not null, the first room's owner is killed during the middle round
     */
    public Result runRounds(int roomCount, int roundCount, @Nullable ClusterControl cluster)
            throws InterruptedException {
        String runId = Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
        while (rooms.size() < roomCount) {
            rooms.add(openRoom("same-position-" + runId + "-" + rooms.size()));
        }
        waitForTypists("the documents to open", RunTypist::isSaved);
        var problems = new ArrayList<String>();
        for (int round = 0; round < roundCount; round++) {
            loop.execute(() -> rooms.forEach(room -> room.typists().forEach(RunTypist::startRun)));
            if (cluster != null && round == roundCount / 2) {
                Thread.sleep(FAULT_DELAY.toMillis());
                failOver(cluster, problems);
            }
            waitForTypists("the end of round=" + round, typist -> !typist.isTyping());
        }
        waitForTypists("every edit to be saved", RunTypist::isSaved);
        return checkRooms(problems);
    }

    @Override
    public void close() {
        loop.close();
    }

    private Room openRoom(String documentId) {
        api.createDocument(documentId, INITIAL_CHARACTERS);
        var typists = new ArrayList<RunTypist>();
        for (char firstLetter : FIRST_LETTERS
                .substring(0, random.nextInt(2, FIRST_LETTERS.length() + 1))
                .toCharArray()) {
            var roundTrip = Duration.ofMillis(random.nextInt(MIN_ROUND_TRIP_MILLIS, MAX_ROUND_TRIP_MILLIS + 1));
            var environment = new ClientEnvironment(
                    loop,
                    new DelayedTransport(loop, transport, roundTrip),
                    ClientSettings.forGateways(target.gatewayUrls()));
            String token = target.tokens().issueEditorToken(documentId + "-" + typists.size(), documentId);
            SplittableRandom typistRandom = random.split();
            typists.add(loop.callAndWait(() -> {
                var typist = new RunTypist(environment, documentId, token, firstLetter, typistRandom);
                typist.client.open();
                return typist;
            }));
        }
        return new Room(documentId, api.readContent(documentId).content().getInsertedText(), typists);
    }

    private void failOver(ClusterControl cluster, List<String> problems) {
        String documentId = rooms.get(0).documentId();
        GatewayApi.Placement before = api.readPlacement(documentId, TIMEOUT);
        cluster.killNode(before.owner());
        try {
            // Only a serving owner answers, so this waits for the takeover.
            GatewayApi.Placement after = api.readPlacement(documentId, TIMEOUT);
            progress.accept("Killed %s at epoch %d; %s took over at epoch %d"
                    .formatted(before.owner(), before.epoch(), after.owner(), after.epoch()));
            if (after.owner().equals(before.owner())) {
                problems.add("Ownership of document=" + documentId + " did not move");
            }
        } finally {
            cluster.startNode(before.owner());
        }
    }

    private Result checkRooms(List<String> problems) throws InterruptedException {
        int typistCount = 0;
        int runCount = 0;
        int splitRunCount = 0;
        for (Room room : rooms) {
            RunCheck check = checkRoom(room, problem -> problems.add("document=" + room.documentId() + ": " + problem));
            typistCount += room.typists().size();
            runCount += check.runCount();
            splitRunCount += check.splitRuns().size();
        }
        return new Result(typistCount, runCount, splitRunCount, problems);
    }

    private RunCheck checkRoom(Room room, Consumer<String> addProblem) throws InterruptedException {
        StoredContent stored = api.readContent(room.documentId());
        waitForTypists(
                "seq=" + stored.seq() + " of document=" + room.documentId(),
                typist -> !room.typists().contains(typist) || typist.client.getSeq() >= stored.seq());
        return loop.callAndWait(() -> {
            for (RunTypist typist : room.typists()) {
                if (typist.getFailure() != null) {
                    addProblem.accept("a client failed: " + typist.getFailure());
                } else if (!typist.copy.getDocument().toDelta().equals(stored.content())) {
                    addProblem.accept("a copy differs from the stored document");
                }
            }
            String text = stored.content().getInsertedText();
            RunCheck check = RunCheck.checkText(
                    text.substring(room.initialText().length() - 1, text.length() - 1),
                    room.typists().stream().map(RunTypist::listRuns).toList());
            check.splitRuns().forEach(run -> addProblem.accept("run=" + run.replace("\n", "\\n") + " is split"));
            if (!check.hasExpectedCharacters()) {
                addProblem.accept("a character is lost or duplicated");
            }
            return check;
        });
    }

    /** Waits until each typist has failed or meets {@code condition}. */
    private void waitForTypists(String description, Predicate<RunTypist> condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!loop.callAndWait(() -> rooms.stream()
                .flatMap(room -> room.typists().stream())
                .allMatch(typist -> typist.getFailure() != null || condition.test(typist)))) {
            if (System.nanoTime() > deadlineNanos) {
                throw new IllegalStateException("Waited " + TIMEOUT.toSeconds() + " s for " + description);
            }
            Thread.sleep(POLL_INTERVAL.toMillis());
        }
    }
}
