package dev.lattice.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.log.rocksdb.RocksDbStore;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.history.Passage;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.store.DocumentReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.GZIPInputStream;

/**
 * Times the owner's work for each history operation on a million edits in RocksDB. Arguments: an empty data directory, and
 * a gzipped editing trace ({@code txns[].patches} of {@code [index, deleteCount, text]}) that is repeated, or else {@code
 * scattered} for 300 users who type every keystroke at a random position, or {@code room} for 300 who type at their
 * carets and sometimes paste. For a contract as a {@code .txt} file, it times redlines of a negotiation instead.
 */
public final class HistoryBenchmark {
    private static final int EDIT_COUNT = 1_000_000;
    private static final int RUN_COUNT = 9;

    private HistoryBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        try (var store = RocksDbStore.open(Path.of(arguments[0], "store"))) {
            if (arguments[1].endsWith(".txt")) {
                measureContract(store, Files.readString(Path.of(arguments[1])));
                return;
            }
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

    /** Retypes a word in every 500 characters, then pastes a copy with every 20th word changed, then one with all words shuffled. */
    private static void measureContract(KeyValueStore store, String text) {
        var random = new SplittableRandom(1);
        Document content = Document.fromText(text);
        var history = new StoredHistory(store, content.toDelta());
        Consumer<Delta> addEdit = edit -> {
            content.apply(edit);
            history.addEdit("user-" + history.getSeq() / 40 % 3, history.getSeq(), edit);
        };
        for (int count = text.length() / 500; count > 0; count--) {
            int index = random.nextInt(content.getLength() - 9);
            addEdit.accept(Delta.deleteAt(index, 8));
            for (int offset = 0; offset < 8; offset++) {
                addEdit.accept(Delta.insertAt(index + offset, "amended ".substring(offset, offset + 1)));
            }
        }
        long typedSeq = history.getSeq();
        List<String> words = new ArrayList<>(List.of(content.getText().strip().split(" ", -1)));
        words.replaceAll(word -> random.nextInt(20) == 0 && !word.contains("\n") ? "the" : word);
        for (int round = 0; round < 2; round++) {
            addEdit.accept(Delta.builder()
                    .insert(String.join(" ", words))
                    .delete(content.getLength() - 1)
                    .build());
            Collections.shuffle(words, new Random(1));
        }
        DocumentReader reader = history.createReader();
        measureRedline("typed changes", reader, 1, typedSeq);
        measureRedline("pasted revision", reader, typedSeq, typedSeq + 1);
        measureRedline("shuffled words", reader, typedSeq + 1, typedSeq + 2);
    }

    private static void measureRedline(String name, DocumentReader reader, long fromSeq, long toSeq) {
        Function<Integer, Object> operation =
                run -> RedlineWriter.encodePassages(StoredHistory.compareVersions(reader, fromSeq, toSeq), 1)
                        .orElseThrow();
        measureOperation(name, operation);
        System.out.println("  inserted characters: "
                + Passage.decodeAll((ByteChunks) operation.apply(0)).stream()
                        .filter(passage -> passage.type() == Passage.Type.INSERTED)
                        .mapToInt(passage -> passage.content().getInsertedLength())
                        .sum());
    }

    private static void measureOperations(DocumentReader reader, long headSeq) {
        System.out.println(
                "seq=" + headSeq + " length=" + reader.readContent(headSeq).getLength());
        measureOperation(
                "redline, all edits",
                run -> RedlineWriter.encodePassages(StoredHistory.compareVersions(reader, 1, headSeq), 1));
        measureOperation(
                "redline, any start",
                run -> RedlineWriter.encodePassages(
                        StoredHistory.compareVersions(reader, 1 + 99_991L * run, headSeq - 9_973L * run), 1));
        measureOperation(
                "restore, any start",
                run -> RestoringEdit.createEdit(StoredHistory.compareVersions(reader, 1 + 99_991L * run, headSeq)));
        measureOperation(
                "version by number",
                run -> reader.readContent(headSeq - 49_999L * run).toDelta());
        measureOperation(
                "version by time",
                run -> reader.readContent(
                                Timeline.findVersion(reader, headSeq, 1000 * (headSeq - 49_999L * run), 1000 * headSeq))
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
