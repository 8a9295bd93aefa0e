package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.StoredMark;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MarkTableTest {
    private final MarkTable table = new MarkTable();
    private BatchScenario scenario = BatchScenario.mergeEdits("Pay [250>300] now\n", "Pay [250>500] now\n");

    /** The edits follow the merge to "Pay 300500 now". */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Pay [300500>500]                                          |
            Pay [300500>500]; Pay [500>300500]                        | 300500
            Pay [300500>]; Pay [>300500]                              | 300500
            Pay 300[500>]                                             |
            Pay 30050[0>]; Pay 3005[0>]; Pay 300[5>]; Pay 300[>500]   | 300500
            Pay [3>]; Pay [00500>300]; Pay [300>00500]                | 00500
            Pay [300500>4]; Pay 4[>00]                                |
            Pay [30>]; Pay 0[500>]; Pay [0>]; Pay [>0]                |
            [Pay 300500 now>Nothing]                                  |
            Pay [>about ]300500[> net]                                | 300500
            Pay 300500[>0]                                            | 3005000
            [Pay 300500 >]now; now[> Pay 300500]                      | 300500
            [Pay 300500 >]now[> Pay 300500]                           | 300500
            [Pay 300500 now>]; [>Pay 300500 now]                      | 300500
            [Pay 300500 now>]; [>Pay 3005000 now]                     |
            Pay [300500>]; [>Order 300500. ]Pay                       |
            Pay [300500 >]; [>Order 300500. ]Pay                      |
            Pay 300[500 now>]; Pay 300[>500 now]                      | 300500
            Pay 30[0500 now>]; Pay 30[>0500 now]                      | 300500
            [Pay 300>]; [>Pay 300]                                    | 300500
            Pay [300500>]; [>300500 ]Pay                              | 300500
            [Pay 300500 now>]; [>Owe 300500 then]                     | 300500
            Pay 3[00500 now>]; Pay [3>]; [Pay >]; [>Pay 300500 now]   | 300500
            Pay [300500>300]; [Pay >x]; [x300>Pay 300500]             | 300500
            Pay [300500>300]; Pay [300 >]; Pay [>300 ]; Pay [300>300500] | 300500
            [Pay 300500 now>Owe 300500 then]                          | 300500
            [Pay 300500 now>]; [>Pay 300500 now, Pay 300500 now]      | 300500 now, Pay 300500
            Pay [300500>500]; [Pay 500 now>]; [>Pay 300500 now]       | 300500
            Pay 300[>,]500                                            | 300,500
            [Pay >]300500[ now>]                                      | 300500
            """)
    void endsAndReopensByText(String edits, String expectedText) {
        updateTable(scenario.findMarks());
        for (String edit : edits.split("; ")) {
            scenario.logRemoteEdit("them", BatchScenario.parseEdit(edit));
            updateTable(List.of());
        }

        assertThat(listMarkedTexts()).isEqualTo(expectedText == null ? List.of() : List.of(expectedText));
    }

    @Test
    void joinsMarksOfOnePassage() {
        updateTable(List.of(createMark(1, 5, 6, "me"), createMark(2, 8, 9, "them")));
        assertThat(listMarkedTexts()).containsExactly("300500");
        assertThat(table.listConflicts("").get(0).users()).containsExactly("me", "them");

        MarkTable.Update update = updateTable(scenario.findMarks());
        assertThat(update.closed()).extracting(Conflict::id).containsExactly(1L);

        assertThat(updateTable(List.of(createMark(3, 5, 6, "me"))).opened()).isEmpty();
        assertThat(table.listConflicts("a"))
                .singleElement()
                .matches(conflict -> conflict.wordings().isEmpty());
        assertThat(BatchScenario.listWordings(table.listConflicts("them").get(0)))
                .containsExactly("them:300", "me:500");
    }

    @ParameterizedTest
    @CsvSource({"partner, true, true", "partner, false, true", "me, true, true", "me, false, false"})
    void showsNoDeletedTextToAUserWhoArrivedAfterItsDeletion(String deleter, boolean storesDetails, boolean isShown) {
        scenario = new BatchScenario("A\nWe might accept 41 if pressed\nB\n");
        scenario.addLocalEdit(BatchScenario.parseEdit("A\nWe [might>may]"));
        scenario.logRemoteEdit(deleter, BatchScenario.parseEdit("A\n[We might accept 41 if pressed>]"));
        scenario.logRemoteEdit("guest", Delta.insertAt(2, "Hello"));
        scenario.logLocalEdit();
        updateTable(scenario.findMarks().stream()
                .map(mark -> storesDetails ? mark : mark.withoutDetails())
                .toList());

        assertThat(table.listConflicts("").get(0).users()).contains("guest");
        assertThat(List.of("", "me", deleter, "guest"))
                .map(user -> BatchScenario.listWordings(
                                table.listConflicts(user).get(0))
                        .toString()
                        .contains("41"))
                .containsExactly(true, isShown, isShown, false);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            500   | 1836 months[]
            10000 | 1836 months[them:18 months, me:36 months]
            """)
    void offersWordingsIfTheAuthorsLastBackspaceIsOld(int pauseMillis, String expected) {
        scenario = new BatchScenario("Term: 24 monthsx\n");
        scenario.logBaseEdit("me", BatchScenario.parseEdit("Term: 24 months[x>]"));
        scenario.advanceClock(pauseMillis);
        scenario.addLocalEdit(BatchScenario.parseEdit("Term: [24 months>36 months]"));
        scenario.logRemoteEdit("them", BatchScenario.parseEdit("Term: [24>18]"));
        scenario.logLocalEdit();
        updateTable(scenario.findMarks());

        assertThat(describeConflicts()).isEqualTo(expected);
    }

    @Test
    void removesWordingsOnceAnAuthorTypesOn() {
        updateTable(scenario.findMarks());
        scenario.logRemoteEdit("them", Delta.insertAt(7, "0"));

        assertThat(updateTable(List.of()).opened())
                .singleElement()
                .matches(conflict -> conflict.wordings().isEmpty());
    }

    @ParameterizedTest
    @CsvSource({
        "Pay 300[> or ]500, 0",
        "Pay 3[0>7]0500, 0",
        "Pay 300500[> net], 2",
        "Pay 3[0>]0500, 0",
        "Pay 300500[>0], 0",
        "Pay [>1]300500, 0",
        "Pay 300500[ now>0], 0",
        "Pay [300500>300500], 2"
    })
    void offersNoWordingThatRevertsOrJoinsAThirdUsersChange(String edit, int expectedCount) {
        updateTable(scenario.findMarks());
        scenario.logRemoteEdit("third", BatchScenario.parseEdit(edit));
        updateTable(List.of());

        assertThat(table.listConflicts("").get(0).wordings()).hasSize(expectedCount);
    }

    /** A third user's conflict, with one wording, covers {@code [start, 10)} of "Pay 300500 now". */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            4 | ''    | Pay [300500>300]                   | 300[third:]
            4 | ''    | Pay [300500>]                      | [them:300, me:500]
            4 | 7     | Pay [300500>7]                     | 7[them:300, me:500]
            0 | Owe 7 | Pay [300500>300]                   | Pay 300[third:Owe 7]
            0 | Owe 7 | [Pay 300500>Owe 7]                 | Owe 7[]
            4 | 7     | Pay [300500>7]; Pay [7>300500]     | 300500[them:300, me:500] 300500[third:7]
            4 | 7     | Pay [300500>7]; Pay [7>300]        | ''
            4 | 7     | [>So ]Pay [300500>7]               | 7[them:300, me:500]
            4 | 7     | Pay [300500>400]                   | ''
            """)
    void endsOnlyTheConflictOfAChosenWording(int start, String wording, String edits, String expected) {
        updateTable(scenario.findMarks());
        var wordings = List.of(new Conflict.Wording("third", DeltaCodec.encode(Delta.insertAt(0, wording))));
        updateTable(List.of(StoredMark.withoutText(new Conflict(1, 3, start, 10, List.of("third", "me"), wordings))));
        for (String edit : edits.split("; ")) {
            scenario.logRemoteEdit("me", BatchScenario.parseEdit(edit));
            updateTable(List.of());
        }

        assertThat(describeConflicts()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Pay [>all]250 now   | Pay 300all[> ] | 300all[]
            Pay [250>all] now   | Pay 300all[> ] | 300all[them:300, me:all]
            """)
    void removesAWordingThatLacksTheSpaceThatItsAuthorTypesNext(String mine, String edit, String expected) {
        scenario = BatchScenario.mergeEdits("Pay [250>300] now\n", mine + "\n");
        updateTable(scenario.findMarks());
        scenario.logRemoteEdit("me", BatchScenario.parseEdit(edit));
        updateTable(List.of());

        assertThat(describeConflicts()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"o", " "})
    void removesTheWordingsInMovedTextOnceAnAuthorTypesOn(String key) {
        scenario = BatchScenario.mergeEdits(
                "A\nPay within [>w]10 days net\nB\n", "[>Pay within 10 days net\n]A\n[Pay within 10 days net\n>]B\n");
        updateTable(scenario.findMarks());
        assertThat(describeConflicts()).contains("them:w10");

        scenario.logRemoteEdit("them", Delta.insertAt(26, key));
        updateTable(List.of());

        assertThat(describeConflicts()).startsWith("10[] w").doesNotContain(":");
    }

    @ParameterizedTest
    @CsvSource({
        "me, '[not >]', them:the seller is liable for any",
        "them, '[not >]', me:the seller is liable for any",
        "them, 'no[t>] ', ''"
    })
    void marksADeletedWordThatALaterPasteRestores(String cutter, String change, String expectedWording) {
        String clause = "So the seller is not liable for any loss\n";
        String cut = "A\n[" + clause + ">]B\n";
        String deletion = "A\n" + clause.replace("not ", change) + "B\n";
        scenario =
                cutter.equals("me") ? BatchScenario.mergeEdits(deletion, cut) : BatchScenario.mergeEdits(cut, deletion);
        updateTable(scenario.findAllMarks());
        scenario.logRemoteEdit(cutter, Delta.insertAt(2, "x"));
        updateTable(List.of());
        assertThat(describeConflicts()).isEmpty();

        scenario.logRemoteEdit(cutter, Delta.insertAt(0, clause));
        updateTable(List.of());

        assertThat(describeConflicts()).isEqualTo("the seller is not liable for any[%s]", expectedWording);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offersNoCollisionOfTwoOthersAsAWording(boolean isReportedFirst) {
        scenario = new BatchScenario("Pay 250 now\n");
        scenario.addLocalEdit(BatchScenario.parseEdit("Pay [250>500]"));
        scenario.logRemoteEdit("a", BatchScenario.parseEdit("Pay [250>300]"));
        scenario.logRemoteEdit("b", Delta.insertAt(7, "400"));
        scenario.logLocalEdit();
        var collision = StoredMark.withoutText(new Conflict(1, 3, 4, 10, List.of("b", "a"), List.of()));

        updateTable(isReportedFirst ? List.of(collision) : scenario.findMarks());
        updateTable(isReportedFirst ? scenario.findMarks() : List.of(collision));

        assertThat(describeConflicts()).isEqualTo("300400500[me:500]");
    }

    @Test
    void endsAMarkOfTheSameUsersThatArrivesWithTheChoice() {
        updateTable(scenario.findMarks());
        StoredMark mark = createMark(1, 4, 10, "me");
        scenario.logRemoteEdit("them", BatchScenario.parseEdit("Pay [300500>500]"));
        updateTable(List.of(mark));

        assertThat(describeConflicts()).isEmpty();
    }

    @Test
    void keepsTheMarkOfAnotherUserInsideAConflict() {
        updateTable(List.of(createMark(1, 5, 6, "third")));
        updateTable(scenario.findMarks());
        scenario.logRemoteEdit("me", BatchScenario.parseEdit("Pay [300500>500]"));
        updateTable(List.of());

        assertThat(describeConflicts()).isEqualTo("500[]");
    }

    @Test
    void offersNoEarlierMergeAsAWording() {
        updateTable(scenario.findMarks());
        var wordings = List.of(
                new Conflict.Wording("me", DeltaCodec.encode(Delta.insertAt(0, "300500"))),
                new Conflict.Wording("third", DeltaCodec.encode(Delta.insertAt(0, "7"))));
        scenario.logRemoteEdit("third", Delta.insertAt(10, "7"));

        updateTable(List.of(StoredMark.withoutText(new Conflict(1, 4, 4, 11, List.of("third", "me"), wordings))));

        assertThat(table.listConflicts(""))
                .flatMap(BatchScenario::listWordings)
                .containsExactly("them:300", "me:500", "third:7");
    }

    @Test
    void keepsEveryPassageMarkedPastTheQuotas() {
        scenario = BatchScenario.mergeEdits("Pay [250>300] now\n".repeat(1000), "Pay [250>500] now\n".repeat(1000));
        updateTable(scenario.findMarks());

        List<Conflict> conflicts = table.listConflicts("");
        assertThat(conflicts).hasSize(MarkTable.MAX_OPEN_COUNT);
        assertThat(conflicts)
                .filteredOn(conflict -> !conflict.wordings().isEmpty())
                .hasSize(200);
        assertThat(IntStream.range(0, 1000).map(line -> 15 * line + 4))
                .allMatch(start -> conflicts.stream()
                        .anyMatch(conflict -> conflict.start() <= start && start + 6 <= conflict.end()));
    }

    @Test
    void storesAMarkOnlyWhenItChangesOrFallsFarBehind() {
        updateTable(scenario.findMarks());
        scenario.logRemoteEdit("them", Delta.insertAt(0, "x"));
        assertThat(updateTable(List.of()).storedMarks()).isEmpty();

        IntStream.range(0, 10_000).forEach(count -> scenario.logRemoteEdit("them", Delta.insertAt(0, "x")));
        MarkTable.Update update = updateTable(List.of());

        assertThat(update.opened()).isEmpty();
        assertThat(update.storedMarks())
                .singleElement()
                .matches(mark -> mark.conflict().start() == 10_005);
    }

    private StoredMark createMark(long id, int start, int end, String user) {
        return StoredMark.withoutText(new Conflict(id, scenario.versions.size(), start, end, List.of(user), List.of()));
    }

    private MarkTable.Update updateTable(List<StoredMark> additions) {
        return table.updateMarks(scenario.createReader(), scenario.versions.size(), additions, List.of());
    }

    private String describeConflicts() {
        return table.listConflicts("").stream()
                .map(conflict -> scenario.getHead().getText(conflict.start(), conflict.end())
                        + BatchScenario.listWordings(conflict))
                .collect(Collectors.joining(" "));
    }

    private List<String> listMarkedTexts() {
        return table.listConflicts("").stream()
                .map(conflict -> scenario.getHead().getText(conflict.start(), conflict.end()))
                .toList();
    }
}
