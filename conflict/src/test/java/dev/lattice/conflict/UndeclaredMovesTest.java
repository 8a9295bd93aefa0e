package dev.lattice.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.ReadableVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves, copies and reverts of HTTP callers. With {@code reopens}, a new owner checks each edit. */
class UndeclaredMovesTest {
    private static final String TEXT = "One\nPay 250 now.\nEnd\n";

    private MemoryLog log = new MemoryLog(TEXT);
    private ConflictDetector detector = ConflictDetector.create(log, 1);
    private boolean reopens;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reopensEachOfManyEqualConflictsThatIsReverted(boolean reopens) {
        this.reopens = reopens;
        log = new MemoryLog(IntStream.range(0, 50)
                .mapToObj(index -> "Fee #" + index + ": 250 USD\n")
                .collect(Collectors.joining()));
        detector = ConflictDetector.create(log, 1);
        IntStream.range(0, 50).forEach(index -> mergeAmounts("#" + index + ": "));
        IntStream.range(0, 50).forEach(index -> replaceText("alice", "#" + index + ": ", "300500", "300"));
        assertThat(detector.listConflicts()).isEmpty();

        for (int index = 0; index < 50; index++) {
            replaceText("alice", "#" + index + ": ", "300", "300500");
            assertThat(detector.listConflicts())
                    .hasSize(index + 1)
                    .allMatch(conflict -> conflict.wordings().size() == 2);
        }
    }

    @Test
    void replaysNoEntryForAnInsertThatRepeatsNoOldDeletion() {
        mergeAmounts("Pay ");
        replaceText("carol", "One\n", "Pay 300500 now.\n", "");
        IntStream.range(0, 2000).forEach(index -> replaceText("dave", "End", "", "x"));
        detector = ConflictDetector.restore(log, Detectors.exportCheckpoint(detector));
        // A checkpoint also passes on the deletions that precede its detector's window.
        detector = ConflictDetector.restore(log, Detectors.exportCheckpoint(detector));
        log.visitedCount = 0;

        replaceText("carol", "One", "", " and two");
        replaceText("dave", "One", "", " 300500");
        assertThat(log.visitedCount).isEqualTo(2);
        assertThat(detector.getWorkCount()).isLessThan(2000);

        replaceText("carol", "End", "", " 300500 ");
        assertThat(formatHead()).startsWith("One 300500 and two|End [300500] x");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksACopyOnceItsOriginalIsDeleted(boolean reopens) {
        this.reopens = reopens;
        mergeAmounts("Pay ");
        replaceText("carol", "End", "", "\nPay 300500 now.");
        assertThat(formatHead()).isEqualTo("One|Pay [300500] now.|End|Pay 300500 now.");

        replaceText("carol", "One\n", "Pay 300500 now.\n", "");
        assertThat(formatHead()).isEqualTo("One|End|Pay [300500] now.");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesNoChoiceForTheDeletionOfAnOriginal(boolean reopens) {
        this.reopens = reopens;
        mergeAmounts("Pay ");
        replaceText("carol", "End", "", "500");
        replaceText("carol", "Pay 300", "500", "");

        assertThat(formatHead()).endsWith("|End500");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void movesAMarkWithACutThatAnotherUserPastes(boolean reopens) {
        this.reopens = reopens;
        mergeAmounts("Pay ");
        replaceText("carol", "One\n", "Pay 300500 now.\n", "");
        appendEdit("dave", Delta.insertAt(0, "Pay 300500 now.\n"), log.getHeadSeq(), 1);

        assertThat(formatHead()).isEqualTo("Pay [300500] now.|One|End");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void confirmsNoGuessOfACutThatItsAuthorMayNotRead(boolean reopens) {
        this.reopens = reopens;
        mergeAmounts("Pay ");
        replaceText("carol", "One\n", "Pay 300500 now.\n", "");
        appendEdit("dave", Delta.insertAt(0, "Pay 300500 now.\n"), log.getHeadSeq(), log.getHeadSeq());

        assertThat(formatHead()).isEqualTo("Pay 300500 now.|One|End");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheMarkOfAWordIntoWhichUnmarkedTextIsPasted(boolean reopens) {
        this.reopens = reopens;
        mergeLetters();
        replaceText("carol", "Pay ", "250", "");
        replaceText("carol", "Ox", "", "250");

        assertThat(formatHead()).isEqualTo("[Ox250nye]|Pay  now.|End");
    }

    @Test
    void replaysNoEntryBeforeTheMarkBesideAnInsert() {
        IntStream.range(0, 2000).forEach(index -> replaceText("dave", "End", "", "x"));
        mergeLetters();
        detector = ConflictDetector.restore(log, Detectors.exportCheckpoint(detector));
        log.visitedCount = 0;

        replaceText("carol", "Ox", "", "250");
        assertThat(log.visitedCount).isLessThan(300);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheMarkAtASecondPaste(boolean reopens) {
        this.reopens = reopens;
        replaceText("carol", "Pay ", "250", "");
        replaceText("carol", "Pay ", "", "250");
        mergeLetters();
        replaceText("carol", "Pay ", "250 now", "");
        replaceText("carol", "Ox", "", "250");

        assertThat(formatHead()).isEqualTo("[Ox250nye]|Pay .|End");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksASecondPasteOfAMarkedCut(boolean reopens) {
        this.reopens = reopens;
        mergeLetters();
        replaceText("carol", "", "Oxnye", "");
        replaceText("carol", "Pay ", "", "Oxnye");
        replaceText("dave", "", "Pay Oxnye250 ", "");
        replaceText("carol", "", "", "Oxnye");

        assertThat(formatHead()).isEqualTo("[Oxnye]|now.|End");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksASecondPasteOfAMarkedCutWhoseFirstPasteWasRewritten(boolean reopens) {
        this.reopens = reopens;
        mergeLetters();
        replaceText("carol", "", "Oxnye", "");
        replaceText("carol", "", "", "Oxnye");
        replaceText("dave", "Oxn", "", "l");
        assertThat(detector.listConflicts()).isEmpty();
        replaceText("dave", "", "Oxnlye\nPay", "");
        replaceText("carol", "", "", "Oxnye");

        assertThat(formatHead()).isEqualTo("[Oxnye] 250 now.|End");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void marksASecondPasteOfTextThatAnotherUserDeletedConcurrently(boolean reopens, boolean isCutFirst) {
        this.reopens = reopens;
        List<Runnable> edits = List.of(
                () -> appendEdit("carol", Delta.deleteAt(4, "Pay 250 now".length()), 1, 1),
                () -> appendEdit("erin", Delta.deleteAt(8, "250".length()), 1, 1));
        edits.get(isCutFirst ? 0 : 1).run();
        edits.get(isCutFirst ? 1 : 0).run();
        replaceText("carol", "", "", "Pay 250 now");
        replaceText("dave", "", "Pay 250 nowOne", "");
        replaceText("carol", "", "", "Pay 250 now");

        assertThat(formatHead()).startsWith("Pay [250] now|");
    }

    /** In these seeds, the first paste of a cut gains a mark, and is deleted within another range before the second. */
    @ParameterizedTest
    @ValueSource(longs = {14382, 15469, 27634, 38422, 43325, 43494})
    void marksTheSameTextAsASingleDetectorAtASecondPaste(long seed) {
        assertThat(listRandomResults(seed, true)).isEqualTo(listRandomResults(seed, false));
    }

    @Test
    void marksTheSameTextAsASingleDetectorInRandomCutsAndPastes() {
        for (long seed = 1; seed <= 1000; seed++) {
            assertThat(listRandomResults(seed, true)).as("seed=%d", seed).isEqualTo(listRandomResults(seed, false));
        }
    }

    /**
     * Returns the marked text after each step. Users cut ranges, also concurrently, and paste all or a part of an earlier cut.
     */
    private List<String> listRandomResults(long seed, boolean reopens) {
        this.reopens = reopens;
        log = new MemoryLog("First fee 250 now.\nSecond sum 250 later.\nThird cost 250 never.\n");
        detector = ConflictDetector.create(log, 1);
        List.of("fee ", "sum ", "cost ").forEach(this::mergeAmounts);
        var random = new SplittableRandom(seed);
        List<String> cuts = new ArrayList<>();
        List<String> results = new ArrayList<>();
        for (int step = 0; step < 12; step++) {
            String user = random.nextBoolean() ? "carol" : "dave";
            String text = log.getText();
            long seq = log.getHeadSeq();
            int index = random.nextInt(text.length());
            if (cuts.isEmpty() || random.nextBoolean()) {
                int endIndex = Math.min(text.length() - 1, index + random.nextInt(2, 20));
                if (index < endIndex) {
                    cuts.add(text.substring(index, endIndex));
                }
                if (index < endIndex && random.nextInt(3) == 0) {
                    appendEdit("erin", Delta.deleteAt(index, random.nextInt(endIndex - index) + 1), seq, 1);
                }
                if (index < endIndex) {
                    appendEdit(user, Delta.deleteAt(index, endIndex - index), seq, 1);
                }
            } else {
                String cut = cuts.get(random.nextInt(cuts.size()));
                String pasted = random.nextBoolean() ? cut : " " + cut.substring(random.nextInt(cut.length())) + " ";
                appendEdit(user, Delta.insertAt(index, pasted), seq, 1);
            }
            results.add(formatHead());
        }
        return results;
    }

    /** Merges 300 and 500 in place of the 250 after {@code prefix}. */
    private void mergeAmounts(String prefix) {
        long baseSeq = log.getHeadSeq();
        Delta first = createReplacement(prefix, "250", "300");
        Delta second = createReplacement(prefix, "250", "500");
        appendEdit("alice", first, baseSeq, baseSeq);
        appendEdit("bob", second, baseSeq, baseSeq);
    }

    /** Merges two letters into the word "Oxnye", which nobody wrote. */
    private void mergeLetters() {
        long baseSeq = log.getHeadSeq();
        appendEdit("alice", Delta.insertAt(1, "x"), baseSeq, baseSeq);
        appendEdit("bob", Delta.insertAt(2, "y"), baseSeq, baseSeq);
    }

    private void replaceText(String user, String prefix, String oldText, String newText) {
        appendEdit(user, createReplacement(prefix, oldText, newText), log.getHeadSeq(), Long.MAX_VALUE);
    }

    private Delta createReplacement(String prefix, String oldText, String newText) {
        int index = log.getText().indexOf(prefix + oldText) + prefix.length();
        return Delta.builder()
                .retain(index)
                .insert(newText)
                .delete(oldText.length())
                .build();
    }

    /** At most one entry may follow {@code baseSeq}. */
    private void appendEdit(String user, Delta delta, long baseSeq, long readableSeq) {
        Delta logged = baseSeq == log.getHeadSeq()
                ? delta
                : log.getEdit(baseSeq + 1).delta().transformSubmitted(delta, false);
        log.appendEdit(
                user,
                logged,
                Declaration.derive(baseSeq, baseSeq)
                        .toLogged(delta, logged, false, ReadableVersions.startAt(readableSeq)));
        detector.advanceTo(log, log.getHeadSeq());
        if (reopens) {
            detector = Detectors.createDetector(
                    log,
                    Checkpoint.decode(Detectors.exportCheckpoint(detector)),
                    log.getHeadSeq(),
                    DetectorLimits.DEFAULT.maxReplayCount(),
                    0);
        }
    }

    private String formatHead() {
        return MemoryLog.formatConflicts(log.getText(), detector.listConflicts());
    }
}
