package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.store.StoredMark;
import java.util.List;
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
        updateTable(List.of(createMark(1, 5, 6, "a"), createMark(2, 8, 9, "b")));
        assertThat(listMarkedTexts()).containsExactly("300500");
        assertThat(table.listConflicts("").get(0).users()).containsExactly("a", "b");

        MarkTable.Update update = updateTable(scenario.findMarks());
        assertThat(update.closed()).extracting(Conflict::id).containsExactly(1L);

        assertThat(updateTable(List.of(createMark(3, 5, 6, "a"))).opened()).isEmpty();
        assertThat(table.listConflicts("a"))
                .singleElement()
                .matches(conflict -> conflict.wordings().isEmpty());
        assertThat(BatchScenario.listWordings(table.listConflicts("them").get(0)))
                .containsExactly("them:300", "me:500");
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
    @ValueSource(booleans = {false, true})
    void offersNoCollisionOfTwoOthersAsAWording(boolean isReportedFirst) {
        scenario = new BatchScenario("Pay 250 now\n");
        scenario.addLocalEdit(BatchScenario.parseEdit("Pay [250>500]"));
        scenario.logRemoteEdit("a", BatchScenario.parseEdit("Pay [250>300]"));
        scenario.logRemoteEdit("b", Delta.insertAt(7, "400"));
        scenario.logLocalEdit();
        var collision = StoredMark.withoutText(new Conflict(1, 3, 4, 10, List.of("b", "a"), List.of()));

        updateTable(isReportedFirst ? List.of(collision) : scenario.findMarks());
        MarkTable.Update update = updateTable(isReportedFirst ? scenario.findMarks() : List.of(collision));

        assertThat(update.opened()).map(BatchScenario::listWordings).containsExactly(List.of("me:500"));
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

    private List<String> listMarkedTexts() {
        return table.listConflicts("").stream()
                .map(conflict -> scenario.getHead().getText(conflict.start(), conflict.end()))
                .toList();
    }
}
