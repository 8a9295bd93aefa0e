package dev.lattice.ot;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The cost of one edit of the rope, and of one step of transformation. The command is in this module's pom.xml. */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Fork(
        value = 1,
        jvmArgs = {"-Xms1g", "-Xmx1g", "-XX:ActiveProcessorCount=2", "-XX:+UseG1GC"})
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
public class DeltaBenchmark {
    /** The entries that an edit misses in a room of 7,500 edits/s, with a base that is 40 ms old. */
    private static final int RUN_LENGTH = 300;

    /** Too many entries for the branch predictor to learn. */
    private static final int LOG_LENGTH = 200 * RUN_LENGTH;

    private static final int ROOM_DOCUMENT_LENGTH = 300_000;
    private static final Attributes BOLD = Attributes.of("bold", true);

    /** A document of 100-character lines, each with one bold word. */
    @State(Scope.Thread)
    public static class DocumentState {
        @Param({"10000", "10000000"})
        int length;

        final SplittableRandom random = new SplittableRandom(1);
        Document document = Document.fromText("\n");

        @Setup
        public void createDocument() {
            DeltaBuilder content = Delta.builder();
            for (int index = 0; index < length; index += 100) {
                content.insert("x".repeat(10), BOLD).insert("y".repeat(89) + "\n");
            }
            document = Document.fromContent(content.build());
        }
    }

    /** A log of keystrokes at random positions, in which some entries are formats or replacements. */
    @State(Scope.Thread)
    public static class LogState {
        @Param({"0", "2"})
        int generalPercent;

        final SplittableRandom random = new SplittableRandom(1);
        final Delta[] entries = new Delta[LOG_LENGTH];
        final TransformBuffer[] runs = new TransformBuffer[LOG_LENGTH / RUN_LENGTH];

        @Setup
        public void createLog() {
            Arrays.setAll(entries, index -> createEntry());
            Arrays.setAll(runs, index -> new TransformBuffer());
            for (int index = 0; index < LOG_LENGTH; index++) {
                runs[index / RUN_LENGTH].add(index + 1L, entries[index]);
            }
        }

        Delta createKeystroke() {
            int index = random.nextInt(ROOM_DOCUMENT_LENGTH);
            return random.nextInt(10) == 0 ? Delta.deleteAt(index, 1) : Delta.insertAt(index, "x");
        }

        TransformBuffer pickRun() {
            return runs[random.nextInt(runs.length)];
        }

        private Delta createEntry() {
            if (random.nextInt(100) >= generalPercent) {
                return createKeystroke();
            }
            DeltaBuilder entry = Delta.builder().retain(random.nextInt(ROOM_DOCUMENT_LENGTH));
            return (random.nextBoolean()
                            ? entry.retain(8, BOLD)
                            : entry.insert("x").delete(8))
                    .build();
        }
    }

    /** Alternates inserts and deletes at random positions, so that the length stays constant. */
    @Benchmark
    public void applyKeystroke(DocumentState state) {
        int index = state.random.nextInt(state.length - 1);
        boolean inserts = state.document.getLength() == state.length;
        state.document.apply(inserts ? Delta.insertAt(index, "z") : Delta.deleteAt(index, 1));
    }

    @Benchmark
    public int applyKeystrokeAndChecksum(DocumentState state) {
        applyKeystroke(state);
        return state.document.getChecksum();
    }

    @Benchmark
    @OperationsPerInvocation(RUN_LENGTH)
    public Delta transformByComponents(LogState state) {
        Delta edit = state.createKeystroke();
        int start = state.random.nextInt(LOG_LENGTH - RUN_LENGTH);
        for (int index = start; index < start + RUN_LENGTH; index++) {
            edit = ComponentOperations.transform(state.entries[index], edit, true, true);
        }
        return edit;
    }

    @Benchmark
    @OperationsPerInvocation(RUN_LENGTH)
    public Delta transformByDelta(LogState state) {
        Delta edit = state.createKeystroke();
        int start = state.random.nextInt(LOG_LENGTH - RUN_LENGTH);
        for (int index = start; index < start + RUN_LENGTH; index++) {
            edit = state.entries[index].transform(edit, true);
        }
        return edit;
    }

    @Benchmark
    @OperationsPerInvocation(RUN_LENGTH)
    public Delta transformByBuffer(LogState state) {
        return state.pickRun().transformAfter(0, state.createKeystroke(), false);
    }

    /** What an owner does for a client with two edits in flight. */
    @Benchmark
    @OperationsPerInvocation(RUN_LENGTH)
    public List<PendingEdit> transformPipeline(LogState state) {
        var edits = List.of(
                new PendingEdit(LOG_LENGTH + 1, state.createKeystroke(), false),
                new PendingEdit(LOG_LENGTH + 2, state.createKeystroke(), false));
        return state.pickRun().transformEdits(edits, 0, LOG_LENGTH);
    }
}
