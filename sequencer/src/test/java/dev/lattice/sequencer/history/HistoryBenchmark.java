package dev.lattice.sequencer.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.log.rocksdb.RocksDbStore;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.sequencer.store.DocumentReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.zip.GZIPInputStream;

/**
 * Times the owner's work for each history operation on a million edits in RocksDB. Arguments: an empty data directory, and
 * a gzipped editing trace ({@code txns[].patches} of {@code [index, deleteCount, text]}) that is repeated, or else {@code
 * scattered} for 300 users who type every keystroke at a random position, or {@code room} for 300 who type at their
 * carets and sometimes paste.
 */
public final class HistoryBenchmark {
    private static final int EDIT_COUNT = 1_000_000;
    private static final int RUN_COUNT = 9;

    private HistoryBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        try (var store = RocksDbStore.open(Path.of(arguments[0], "store"))) {
            var history = new StoredHistory(store, Delta.insertAt(0, "\n"));
            if (arguments[1].equals("scattered")) {
                addScatteredEdits(history);
            } else if (arguments[1].equals("room")) {
                addRoomEdits(history);
            } else {
                addTraceEdits(history, Path.of(arguments[1]));
            }
            DocumentReader reader = history.createReader();
            store.compactRange(new byte[] {0}, new byte[] {-1});
            measureOperations(reader, history.getSeq());
        }
    }

    private static void measureOperations(DocumentReader reader, long headSeq) {
        System.out.println(
                "seq=" + headSeq + " length=" + reader.readContent(headSeq).getLength());
        measureOperation(
                "redline, all edits", run -> RedlineWriter.encodePassages(new VersionComparison(reader, 1, headSeq)));
        measureOperation(
                "redline, any start",
                run -> RedlineWriter.encodePassages(
                        new VersionComparison(reader, 1 + 99_991L * run, headSeq - 9_973L * run)));
        measureOperation(
                "restore, any start",
                run -> RestoringEdit.createEdit(new VersionComparison(reader, 1 + 99_991L * run, headSeq)));
        measureOperation(
                "version by number",
                run -> reader.readContent(headSeq - 49_999L * run).toDelta());
        measureOperation(
                "version by time",
                run -> reader.readContent(Timeline.findVersion(reader, headSeq, 1000 * (headSeq - 49_999L * run)))
                        .toDelta());
        measureOperation(
                "list of versions",
                run -> Timeline.listVersions(
                        reader, headSeq, new DocumentRequest.ListVersions(Long.MAX_VALUE, 50, false)));
    }

    private static void measureOperation(String name, Function<Integer, Object> operation) {
        long[] durationsMillis = new long[RUN_COUNT];
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long startCpuNanos = threads.getCurrentThreadCpuTime();
        for (int run = 0; run < RUN_COUNT; run++) {
            long startNanos = System.nanoTime();
            Objects.requireNonNull(operation.apply(run));
            durationsMillis[run] = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        }
        Arrays.sort(durationsMillis);
        System.out.printf(
                "%-20s median %4d ms, max %4d ms, mean CPU %4d ms%n",
                name,
                durationsMillis[RUN_COUNT / 2],
                durationsMillis[RUN_COUNT - 1],
                TimeUnit.NANOSECONDS.toMillis(threads.getCurrentThreadCpuTime() - startCpuNanos) / RUN_COUNT);
    }

    private static void addTraceEdits(StoredHistory history, Path traceFile) throws IOException {
        JsonNode trace;
        try (var input = new GZIPInputStream(Files.newInputStream(traceFile))) {
            trace = new ObjectMapper().readTree(input);
        }
        for (int repetition = 0; history.getSeq() <= EDIT_COUNT; repetition++) {
            long clientSeq = 0;
            for (JsonNode transaction : trace.path("txns")) {
                for (JsonNode patch : transaction.path("patches")) {
                    Delta edit = Delta.builder()
                            .retain(patch.get(0).asInt())
                            .delete(patch.get(1).asInt())
                            .insert(patch.get(2).asText())
                            .build();
                    history.addEdit("user-" + repetition, ++clientSeq, edit);
                }
            }
        }
    }

    private static void addScatteredEdits(StoredHistory history) {
        var random = new SplittableRandom(1);
        long[] clientSeqs = new long[300];
        int length = 0;
        while (history.getSeq() <= EDIT_COUNT) {
            int user = random.nextInt(clientSeqs.length);
            Delta edit = length > 0 && random.nextInt(3) == 0
                    ? Delta.deleteAt(random.nextInt(length), 1)
                    : Delta.insertAt(random.nextInt(length + 1), "x");
            length += edit.getLengthChange();
            history.addEdit("user-" + user, ++clientSeqs[user], edit);
        }
    }

    private static void addRoomEdits(StoredHistory history) {
        var random = new SplittableRandom(1);
        long[] clientSeqs = new long[300];
        int[] carets = new int[clientSeqs.length];
        int length = 0;
        while (history.getSeq() <= EDIT_COUNT) {
            int user = random.nextInt(clientSeqs.length);
            int caret = random.nextInt(50) == 0 ? random.nextInt(length + 1) : carets[user];
            Delta edit = caret > 0 && random.nextInt(10) == 0
                    ? Delta.deleteAt(caret - 1, 1)
                    : Delta.insertAt(
                            caret,
                            "x".repeat(random.nextInt(500) == 0 ? 1_000 : 1),
                            user % 10 == 0 ? Attributes.of("bold", true) : Attributes.NONE);
            Arrays.setAll(carets, index -> edit.transformPosition(carets[index], true));
            carets[user] = caret + edit.getLengthChange();
            length += edit.getLengthChange();
            history.addEdit("user-" + user, ++clientSeqs[user], edit);
        }
    }
}
