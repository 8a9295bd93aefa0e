package dev.lattice.sequencer.conflict;

import static dev.lattice.sequencer.conflict.BatchScenario.parseEdit;
import static dev.lattice.sequencer.conflict.MarkFixture.createWording;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.store.StoredMark;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a table still knows of a mark after a reload. */
class MarkPersistenceTest {
    private static final Attributes BOLD = Attributes.of("bold", true);
    private static final List<String> USERS = List.of("bob", "alice");

    private MarkFixture fixture = new MarkFixture("Pay 300500 now\n");

    @Test
    void ignoresARepeatedMarkThatHadJoinedADismissedOne() {
        addMarks(List.of(createMark(7, 4, 10), createMark(8, 4, 10)));
        fixture.runRound(List.of(), List.of(7L));

        addMarks(List.of(createMark(8, 4, 10)));

        assertThat(listRanges()).isEmpty();
    }

    @Test
    void ignoresAMarkThatItsDismissalHasOvertaken() {
        fixture.runRound(List.of(), List.of(7L));

        addMarks(List.of(createMark(7, 4, 10)));

        assertThat(listRanges()).isEmpty();
    }

    @Test
    void reopensAMarkWithoutTextThatEndedBeforeItsRound() {
        fixture.logEdit("alice", parseEdit("Pay [300500>300]"));
        addMarks(List.of(createMark(7, 4, 10)));
        fixture.logEdit("alice", parseEdit("Pay [300>300500]"));

        assertThat(listRanges()).containsExactly("4-10");
    }

    @Test
    void coversTheInsertThatAnEmptyMarkPrecedes() {
        fixture = new MarkFixture("A\nB\n");
        addMarks(List.of(createMark(7, 2, 2)));
        fixture.logEdit("bob", Delta.insertAt(2, "hidden "));

        assertThat(listRanges()).containsExactly("2-9");
    }

    @Test
    void widensAMarkThatIsRepeatedWithALongerRange() {
        addMarks(List.of(createMark(7, 4, 10)));
        addMarks(List.of(createMark(7, 4, 14)));

        assertThat(listRanges()).containsExactly("4-14");
    }

    @Test
    void reopensTheLast50Resolutions() {
        fixture = new MarkFixture("1520 ".repeat(75) + "\n");
        addMarks(IntStream.range(0, 75)
                .mapToObj(index -> createMark(100 - index, 5 * index, 5 * index + 4))
                .toList());
        for (int index = 74; index >= 0; index--) {
            fixture.logEdit("alice", replaceText(5 * index, 4, "9999"));
            listRanges();
        }
        IntStream.range(0, 50).forEach(index -> fixture.logEdit("alice", replaceText(5 * index, 4, "1520")));

        assertThat(listRanges()).hasSize(50);
    }

    @Test
    void leavesEqualTextInAnotherClauseUnmarked() {
        fixture = new MarkFixture("Pay 300500 now\nThe second clause is long.\n\n");
        addMarks(List.of(createMark(7, 4, 10)));
        fixture.logEdit("alice", replaceText(0, 15, ""));
        fixture.logEdit("alice", Delta.insertAt(27, "Order 300500 is late"));

        assertThat(listRanges()).isEmpty();
    }

    @Test
    void followsARevisionThatIsPastedWhereItsClauseWasCut() {
        String clause = "The Buyer shall pay a price of 300500 USD within thirty days of the delivery of all goods.\n";
        fixture = new MarkFixture(clause + "\n");
        addMarks(List.of(createMark(7, 31, 37)));
        fixture.logEdit("alice", replaceText(0, clause.length(), ""));
        fixture.logEdit(
                "alice", Delta.insertAt(0, clause.replace("price", "fee").replace("thirty", "sixty")));

        assertThat(listRanges()).containsExactly("29-35");
    }

    @Test
    void endsOnAThirdUsersChoiceOfAWordingThatContainsThePassage() {
        var conflict = new Conflict(7, 1, 4, 10, USERS, List.of(createWording("bob", "only 300500 net")));
        addMarks(List.of(StoredMark.withoutText(conflict)));
        fixture.logEdit("carol", replaceText(4, 6, "only 300500 net"));

        assertThat(listRanges()).isEmpty();
    }

    @Test
    void reopensAMovedAndResolvedConflictWhereARestorePutsIt() {
        fixture = new MarkFixture("Pay 300500 now\nB\n");
        addMarks(List.of(createMark(7, 4, 10)));
        fixture.logEdit("alice", parseEdit("[Pay 300500 now>]\nB[>Pay 300500 now]"));
        fixture.logEdit("alice", parseEdit("\nBPay [300500>300]"));
        fixture.logRestore(1, parseEdit("[>Pay 300500 now]\nB[Pay 300 now>]"));

        assertThat(listRanges()).containsExactly("4-10");
    }

    @Test
    void followsAClauseThatIsPastedBeforeItIsDeleted() {
        addMarks(List.of(createMark(7, 4, 10)));
        fixture.logEdit("alice", Delta.insertAt(14, "\nPay 300500 now"));
        fixture.logEdit("alice", replaceText(0, 15, ""));

        assertThat(listRanges()).containsExactly("4-10");
    }

    /** The right digit is 4. */
    @ParameterizedTest
    @CsvSource({"guest, 4, 0", "guest, 5, 0", "alice, 4, 1"})
    void confirmsNoGuessAtAPartOfTheDeletedContext(String user, int digit, int expectedCount) {
        fixture = new MarkFixture("Pay 300500 now and a bonus of 411\nThe second clause is long.\n\n");
        addMarks(List.of(createMark(7, 4, 10)));
        fixture.logEdit("alice", replaceText(0, 34, ""));
        fixture.logEdit(user, Delta.insertAt(27, "Pay 300500 now and a bonus of " + digit));

        assertThat(listRanges()).hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"guest, 0", "alice, 1"})
    void followsAReportByTextOnlyIfItsUserHadThatVersion(String reporter, int expectedCount) {
        fixture.logEdit("alice", Delta.insertAt(14, "!"));
        fixture.logEdit("bob", replaceText(0, 15, ""));
        fixture.logEdit(reporter, Delta.insertAt(0, "Pay 300500 now!"));

        var report = new Conflict(7, 2, 4, 10, List.of(reporter), List.of());
        addMarks(MarkTable.advanceReport(fixture.createReader(), report, reporter, 4).stream()
                .toList());

        assertThat(listRanges()).hasSize(expectedCount);
    }

    @Test
    void keepsARestrictedEmptyMarkOpenOnAnUndoneCut() {
        var conflict = new Conflict(7, 1, 4, 4, USERS, List.of(createWording("alice", "")));
        addMarks(List.of(new StoredMark(conflict, true, true, "", "")));
        fixture.logEdit("alice", Delta.insertAt(4, "not "));

        assertThat(listRanges()).containsExactly("4-8");
    }

    @Test
    void followsEqualLinesThatAreCutOneAfterAnother() {
        fixture = new MarkFixture("Fee: 1520\nA\nFee: 1520\nB\n");
        addMarks(List.of(createMark(7, 5, 9), createMark(8, 17, 21)));
        fixture.logEdit("alice", replaceText(12, 10, ""));
        fixture.logEdit("alice", replaceText(0, 10, ""));
        fixture.logEdit("alice", Delta.insertAt(0, "Fee: 1520\n"));
        fixture.logEdit("alice", Delta.insertAt(12, "Fee: 1520\n"));

        assertThat(listRanges()).containsExactly("5-9", "17-21");
    }

    @Test
    void followsEveryConflictOfADocumentThatIsCutAndPasted() {
        String text = "Pay 1520 now\n".repeat(MarkTable.MAX_OPEN_COUNT);
        fixture = new MarkFixture(text + "\n");
        addMarks(IntStream.range(0, MarkTable.MAX_OPEN_COUNT)
                .mapToObj(index -> createMark(index + 1, 13 * index + 4, 13 * index + 8))
                .toList());
        List<String> expected = listRanges();

        fixture.logEdit("alice", replaceText(0, text.length(), ""));
        assertThat(listRanges()).isEmpty();
        fixture.logEdit("alice", Delta.insertAt(0, text));

        assertThat(listRanges()).isEqualTo(expected);
    }

    @Test
    void marksAWholeInsertThatIsTooCostlyToSearch() {
        fixture = new MarkFixture("a ".repeat(1000) + "\n");
        addMarks(IntStream.range(1, 400)
                .mapToObj(index -> createMark(index, 4 * index, 4 * index + 1))
                .toList());
        fixture.logEdit("alice", replaceText(0, 2000, ""));
        fixture.logEdit("alice", Delta.insertAt(0, "b " + "a ".repeat(50_000) + "b"));

        assertThat(listRanges()).containsExactly("0-100003");
    }

    @ParameterizedTest
    @CsvSource({"word7, word7, 2", "word70, other7, 2", "word0, other, 0"})
    void keepsALongMarkThroughARevision(String word, String newWord, int expectedStart) {
        String passage =
                IntStream.range(0, 100).mapToObj(index -> "word" + index).collect(Collectors.joining(" "));
        fixture = new MarkFixture("A " + passage + "\n");
        addMarks(List.of(createMark(7, 2, 2 + passage.length())));
        fixture.logEdit("carol", replaceText(0, 2 + passage.length(), "A " + passage.replace(word, newWord)));

        assertThat(listRanges()).containsExactly(expectedStart + "-" + (2 + passage.length()));
    }

    /** The right guess is "411". */
    @ParameterizedTest
    @CsvSource({"carol, false, 411, 1", "carol, false, 412, 1", "bob, true, 411, 1", "bob, false, 411, 0"})
    void confirmsNoGuessAtAnUnreadableWording(String user, boolean isRestricted, String guess, int expectedCount) {
        var conflict = new Conflict(7, 1, 4, 10, USERS, List.of(createWording("bob", "300411")));
        addMarks(List.of(new StoredMark(conflict, isRestricted, true, "300500", "300500")));
        fixture.logEdit(user, replaceText(7, 3, guess));

        assertThat(listRanges()).hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"A [>Pay in ]sixty[> days. ]Late", "A [sixtyLate>Pay in sixty days. Late]", "[A sixtyLate>A sixty Late]"
    })
    void offersNoDeletedClauseOnceItsWordsMayBeBack(String edit) {
        fixture = new MarkFixture("A sixtyLate fees\n");
        var wordings = List.of(createWording("alice", ""), createWording("bob", "Pay in sixty days. "));
        addMarks(List.of(StoredMark.withoutText(new Conflict(7, 1, 2, 7, USERS, wordings))));
        fixture.logEdit("carol", parseEdit(edit));
        listRanges();
        fixture.discardTable();

        assertThat(fixture.listConflicts(""))
                .singleElement()
                .matches(conflict -> conflict.wordings().isEmpty());
    }

    @Test
    void offersNoWordingThatRevertsAFormat() {
        var conflict = new Conflict(7, 1, 4, 10, USERS, List.of(createWording("bob", "500")));
        addMarks(List.of(StoredMark.withoutText(conflict)));
        fixture.logEdit("carol", Delta.builder().retain(4, BOLD).build());
        assertThat(fixture.listConflicts("").get(0).wordings()).hasSize(1);

        fixture.logEdit("carol", Delta.builder().retain(5, BOLD).build());

        assertThat(fixture.listConflicts("").get(0).wordings()).isEmpty();
    }

    @Test
    void reopensTextThatBothDeletedWhenExactlyThatIsPasted() {
        addMarks(List.of(
                new StoredMark(new Conflict(7, 1, 4, 4, USERS, List.of()), false, false, null, "We pay all fees")));
        fixture.logEdit("bob", Delta.insertAt(0, "We pay all fees"));

        assertThat(listRanges()).containsExactly("0-15");
    }

    @Test
    void offersTheAbsenceOfOnlyOneCopyOfAClauseThatBothMoved() {
        String clause = "The fee is due.\n";
        fixture = new MarkFixture(clause + "A\n" + clause + "B\n");
        var wordings = List.of(createWording("alice", clause), createWording("bob", ""));
        addMarks(IntStream.of(0, 18)
                .mapToObj(
                        start -> StoredMark.withoutText(new Conflict(start + 1, 1, start, start + 16, USERS, wordings)))
                .toList());
        fixture.logEdit("alice", replaceText(0, 16, ""));

        assertThat(fixture.listConflicts(""))
                .flatMap(BatchScenario::listWordings)
                .containsExactly("alice:" + clause);

        // A choice that was already in flight.
        fixture.logEdit("bob", replaceText(2, 16, ""));
        assertThat(fixture.listConflicts(""))
                .flatMap(BatchScenario::listWordings)
                .containsExactly("alice:" + clause);
        fixture.logEdit("bob", Delta.insertAt(2, clause));
        assertThat(listRanges()).isEmpty();
    }

    @Test
    void confirmsNoGuessAtTheDeletedMergedText() {
        assertThat(listRangesAfterGuess(4, 6, 4, "300500")).isEqualTo(listRangesAfterGuess(4, 6, 4, "300600"));
    }

    @Test
    void confirmsNoGuessAtTheWholeDeletedContext() {
        assertThat(listRangesAfterGuess(0, 15, 27, "Pay 300500 now\n"))
                .isEqualTo(listRangesAfterGuess(0, 15, 27, "Pay 300600 now\n"));
    }

    @Test
    void reopensOnARestoreAfterTheChoiceIsMovedAndDeleted() {
        logEditsAfterChoice(replaceText(30, 12, ""), Delta.insertAt(113, "price of 300"), replaceText(121, 4, ""));
        fixture.logRestore(
                1,
                Delta.builder()
                        .retain(30)
                        .insert("price of 300500")
                        .retain(83)
                        .delete(8)
                        .build());

        assertThat(listRanges()).containsExactly("39-45");
    }

    @Test
    void reopensOnUndosAfterTheChoiceIsMovedTwice() {
        String clause = "The Buyer shall pay a price of 300 ";
        logEditsAfterChoice(
                replaceText(8, 35, ""),
                Delta.insertAt(0, clause),
                replaceText(30, 5, ""),
                Delta.insertAt(0, " 300 "),
                // The inverses of those edits and of the choice.
                replaceText(0, 5, ""),
                Delta.insertAt(30, " 300 "),
                replaceText(0, 35, ""),
                Delta.insertAt(8, clause),
                replaceText(39, 3, "300500"));

        assertThat(listRanges()).containsExactly("39-45");
    }

    @Test
    void offersNoDuplicateAfterTheLastCopyIsCutAndPasted() {
        String clause = "The fee is due.\n";
        fixture = new MarkFixture(clause + "A\n" + clause + "B\n");
        var wordings = List.of(createWording("alice", clause), createWording("bob", ""));
        addMarks(IntStream.of(0, 18)
                .mapToObj(
                        start -> StoredMark.withoutText(new Conflict(start + 1, 1, start, start + 16, USERS, wordings)))
                .toList());
        fixture.logEdit("alice", replaceText(0, 16, ""));
        listRanges();
        fixture.logEdit("alice", replaceText(2, 16, ""));
        fixture.logEdit("alice", Delta.insertAt(0, clause));

        assertThat(fixture.listConflicts(""))
                .noneMatch(conflict -> conflict.start() == conflict.end()
                        && !conflict.wordings().isEmpty());
    }

    @Test
    void followsARevisionThatAnotherUserPastes() {
        String clause = "The Buyer shall pay a price of 300500 USD within thirty days of delivery.\n";
        fixture = new MarkFixture(clause + "\n");
        addMarks(List.of(createMark(7, 31, 37)));
        fixture.logEdit("carol", replaceText(0, clause.length(), ""));
        fixture.logReadAccess("dave", 1);
        fixture.logEdit("dave", Delta.insertAt(0, clause.replace("delivery", "invoice")));

        assertThat(listRanges()).containsExactly("31-37");
    }

    @ParameterizedTest
    @CsvSource({"[Pay 300500 now>], [>Pay 300500 now]", "Pay [300500>300], Pay [300>300500]"})
    void reopensForAUserWhoseDeletionPrecedesItsLoggedAccess(String deletion, String insertion) {
        addMarks(List.of(createMark(7, 4, 10)));
        fixture.logEdit("backend", parseEdit(deletion));
        fixture.logReadAccess("backend", 2);
        fixture.logEdit("backend", parseEdit(insertion));

        assertThat(listRanges()).containsExactly("4-10");
    }

    /** Bob is the late author, whose base is unproven. */
    @ParameterizedTest
    @CsvSource({"alice, 0-38", "bob, 42-42", "guest, 42-42"})
    void movesARestrictedEmptyMarkToThePasteOfItsCut(String user, String expectedRange) {
        var wordings = List.of(createWording("alice", ""), createWording("bob", "The Seller is liable for any loss."));
        addMarks(List.of(new StoredMark(new Conflict(7, 1, 4, 4, USERS, wordings), true, true, "", "")));
        fixture.logEdit(user, Delta.insertAt(0, "The Seller is not liable for any loss\n"));

        assertThat(listRanges()).containsExactly(expectedRange);
    }

    @ParameterizedTest
    @CsvSource({"'300500 now\n', 0-6 11-15", "'Order 300500 is late. ', 22-26"})
    void coversAPartOfItsPassageThatIsMoved(String pastedText, String expectedRanges) {
        addMarks(List.of(createMark(7, 0, 10)));
        fixture.logEdit("carol", parseEdit("Pay [300500 now>]"));
        fixture.logEdit("carol", Delta.insertAt(0, pastedText));

        assertThat(listRanges()).containsExactly(expectedRanges.split(" "));
    }

    private List<String> listRangesAfterGuess(int deletionIndex, int deletionLength, int guessIndex, String guess) {
        fixture = new MarkFixture("Pay 300500 now\nThe second clause is long.\n\n");
        addMarks(List.of(createMark(7, 4, 10)));
        fixture.logEdit("alice", replaceText(deletionIndex, deletionLength, ""));
        fixture.logReadAccess("guest", 2);
        fixture.logEdit("guest", Delta.insertAt(guessIndex, guess));
        return listRanges();
    }

    /** Resolves the conflict "300500" at 39-45 as "300", and then logs {@code edits}. */
    private void logEditsAfterChoice(Delta... edits) {
        fixture = new MarkFixture("""
                Heading
                The Buyer shall pay a price of 300500 USD within thirty days of delivery.
                This Agreement is governed by English law.
                End
                """);
        var wordings = List.of(createWording("bob", "500"), createWording("alice", "300"));
        addMarks(List.of(StoredMark.withoutText(new Conflict(7, 1, 39, 45, USERS, wordings))));
        fixture.logEdit("carol", replaceText(39, 6, "300"));
        for (Delta edit : edits) {
            fixture.logEdit("carol", edit);
        }
    }

    private static StoredMark createMark(long id, int start, int end) {
        return StoredMark.withoutText(new Conflict(id, 1, start, end, USERS, List.of()));
    }

    private static Delta replaceText(int index, int length, String text) {
        return Delta.builder().retain(index).insert(text).delete(length).build();
    }

    private void addMarks(List<StoredMark> marks) {
        fixture.discardTable();
        fixture.runRound(marks, List.of());
    }

    private List<String> listRanges() {
        fixture.discardTable();
        return fixture.listConflicts("").stream()
                .map(conflict -> conflict.start() + "-" + conflict.end())
                .toList();
    }
}
