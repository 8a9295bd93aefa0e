package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.MemoryBudget;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.sequencer.document.Edits;
import dev.lattice.store.StoredMark;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each workload in a JVM with a small heap. A check must end, and allocate in proportion to what it has charged. */
class CheckCostTest {
    private static final int MAX_ALLOCATED_BYTES_PER_COST = 200;
    private static final int TIMEOUT_SECONDS = 180;
    private static final Attributes LONG_LINK = Attributes.of("link", "https://example.com/" + "契".repeat(2000));
    private static final int PART_COUNT = 90_000;

    enum Workload {
        REPETITIVE_MOVE,
        SPLIT_LINK_IN_ORIGINAL,
        SPLIT_LINK_IN_LATE_EDIT,
        SPLIT_LINK_IN_WORDINGS,
        MANY_CHANGES_IN_MOVED_TEXT,
        REPETITIVE_INSERTS,
        MANY_ORIGINALS,
        MANY_EDITS_IN_ORIGINAL,
        PASTE_OVER_LONG_CONTRACT
    }

    @ParameterizedTest
    @EnumSource
    void staysWithinASmallHeap(Workload workload, @TempDir Path directory) throws Exception {
        Path output = directory.resolve("output.txt");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx160m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        CheckCostTest.class.getName(),
                        workload.name())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS))
                    .as("%s has ended", workload)
                    .isTrue();
            assertThat(process.exitValue())
                    .as("%s: %s", workload, Files.readString(output))
                    .isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    public static void main(String[] arguments) {
        switch (Workload.valueOf(arguments[0])) {
            case REPETITIVE_MOVE -> checkRepetitiveMove();
            case SPLIT_LINK_IN_ORIGINAL -> checkSplitLinkInOriginal();
            case SPLIT_LINK_IN_LATE_EDIT -> rebaseSplitLink();
            case SPLIT_LINK_IN_WORDINGS -> checkSplitLinkInWordings();
            case MANY_CHANGES_IN_MOVED_TEXT -> checkManyChangesInMovedText();
            case REPETITIVE_INSERTS -> checkRepetitiveInserts();
            case MANY_ORIGINALS -> checkManyOriginals();
            case MANY_EDITS_IN_ORIGINAL -> checkManyEditsInOriginal();
            case PASTE_OVER_LONG_CONTRACT -> checkPasteOverLongContract();
        }
    }

    private static void checkRepetitiveMove() {
        String clause = "a".repeat(1_000_000) + "b price end";
        BatchScenario scenario = mergeEdits(
                clause + "\nSecond\n",
                Delta.builder()
                        .delete(clause.length())
                        .retain(7)
                        .insert(" " + "a".repeat(3_000_000))
                        .build(),
                Delta.builder().retain(1_000_002).insert("cost").delete(5).build());

        assertThat(listMarkedTexts(scenario)).containsExactly("cost");
    }

    private static void checkSplitLinkInOriginal() {
        BatchScenario scenario = createSplitText();
        scenario.originalEdits.set(
                0,
                Original.Edit.fromDelta(
                        false, Delta.builder().retain(PART_COUNT, LONG_LINK).build()));

        assertThat(listMarkedTexts(scenario)).isEmpty();
    }

    private static void rebaseSplitLink() {
        byte[] edit =
                DeltaCodec.encode(Delta.builder().retain(PART_COUNT, LONG_LINK).build());
        byte[] rebased = Edits.rebaseEdit(createSplitText().createReader(), edit, false, 1, 2)
                .orElseThrow();

        assertThatThrownBy(() -> Schema.validateEdit(DeltaCodec.decode(rebased)))
                .hasMessageContaining("formatBytes=");
    }

    private static void checkSplitLinkInWordings() {
        var scenario = new BatchScenario("a".repeat(16_000) + "\n");
        scenario.logBaseEdit("them", repeatSteps(8000, edit -> edit.retain(1).retain(1, Attributes.of("bold", true))));
        scenario.addLocalEdit(Delta.insertAt(15_999, "x"));
        scenario.originalEdits.set(
                0,
                Original.Edit.fromDelta(
                        false,
                        Delta.builder().retain(15_999, LONG_LINK).insert("x").build()));
        scenario.logRemoteEdit("them", Delta.deleteAt(0, 16_000));
        scenario.logLocalEdit();

        assertThat(listMarkedTexts(scenario)).containsExactly("x");
    }

    private static void checkManyChangesInMovedText() {
        String text = createClauses(5000);
        int clauseLength = text.length() / 5000;
        BatchScenario scenario = mergeEdits(
                text + "End\n\n",
                Delta.builder().delete(text.length()).retain(4).insert(text).build(),
                repeatSteps(5000, edit -> edit.retain(14).delete(4).retain(clauseLength - 18)));

        assertThat(listMarkedTexts(scenario)).startsWith("not ").hasSize(MarkTable.MAX_OPEN_COUNT + 1);
    }

    private static void checkRepetitiveInserts() {
        BatchScenario scenario = mergeEdits(
                "Pay now\n", Delta.insertAt(4, "a ".repeat(1_500_000)), Delta.insertAt(4, "a ".repeat(700_000) + "b "));

        assertThat(listMarkedTexts(scenario)).hasSize(1);
    }

    private static void checkManyOriginals() {
        BatchScenario scenario =
                BatchScenario.mergeEdits("Pay [250>300] now\n".repeat(100), "Pay [250>500] now\n".repeat(100));
        var originals = new ByteWriter();
        while (originals.size() < Limits.MAX_ORIGINALS_BYTES / 4) {
            originals.writeRaw(scenario.encodeOriginal());
        }

        assertThat(runCheck(scenario, originals.toByteArray()).size()).isBetween(100, 1000);
    }

    private static void checkManyEditsInOriginal() {
        BatchScenario scenario = BatchScenario.mergeEdits("Pay [250>300] now\n", "Pay [250>500] now\n");
        var edit = Original.Edit.fromDelta(
                false, repeatSteps(1000, steps -> steps.retain(1).insert("ab")));

        assertThat(runCheck(scenario, new Original(1, 1, Collections.nCopies(2000, edit)).toBytes()))
                .hasSize(1);
    }

    /** The contract has 2,400,000 characters, ten times a long one. */
    private static void checkPasteOverLongContract() {
        String text = createClauses(40_000);
        BatchScenario scenario = mergeEdits(
                text + "\n",
                Delta.deleteAt(text.indexOf("not ", text.length() / 2), 4),
                Delta.builder()
                        .insert(text.replace("000 days", "000 weeks"))
                        .delete(text.length())
                        .build());

        assertThat(listMarkedTexts(scenario)).containsExactly("not ");
    }

    private static String createClauses(int count) {
        return IntStream.range(0, count)
                .mapToObj("The Seller is not liable for any delay of under %05d days.\n"::formatted)
                .collect(Collectors.joining());
    }

    private static BatchScenario createSplitText() {
        return mergeEdits(
                "a".repeat(PART_COUNT) + "\n",
                repeatSteps(PART_COUNT, edit -> edit.retain(1).insert(" ")),
                Delta.insertAt(0, "x"));
    }

    private static Delta repeatSteps(int count, UnaryOperator<DeltaBuilder> addSteps) {
        DeltaBuilder edit = Delta.builder();
        for (int index = 0; index < count; index++) {
            edit = addSteps.apply(edit);
        }
        return edit.build();
    }

    private static BatchScenario mergeEdits(String base, Delta theirs, Delta mine) {
        var scenario = new BatchScenario(base);
        scenario.addLocalEdit(mine);
        scenario.logRemoteEdit("them", theirs);
        scenario.logLocalEdit();
        return scenario;
    }

    /** Returns at most 100 characters of each open mark. */
    private static List<String> listMarkedTexts(BatchScenario scenario) {
        return runCheck(scenario, scenario.encodeOriginal()).stream()
                .filter(StoredMark::isOpen)
                .map(StoredMark::conflict)
                .map(conflict ->
                        scenario.getHead().getText(conflict.start(), Math.min(conflict.end(), conflict.start() + 100)))
                .toList();
    }

    private static List<StoredMark> runCheck(BatchScenario scenario, byte[] originals) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var meter = new CostMeter(new MemoryBudget(SequencerSettings.DEFAULT.getBudgetBytes()).startJob("me", 0));
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        List<StoredMark> marks = new OriginalChecker()
                .checkOriginals(scenario.createReader(), scenario.createCheck(originals), 1, meter)
                .marks();

        // The constant covers the loading of classes.
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .isLessThan((16 << 20) + MAX_ALLOCATED_BYTES_PER_COST * meter.getCost());
        return marks;
    }
}
