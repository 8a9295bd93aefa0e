package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.StoredMark;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OriginalCheckerTest {
    /** The rows of the table in docs/conflicts.md. A slash is a newline, and a result is {@code merged{wordings}}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            USD [25>30]0000 net      | USD 2[50>75]000 net      | 3075000{them:300000, me:275000}
            USD [250000>300000]      | USD [250000>275000]      | 300000275000{them:300000, me:275000}
            Pay [2>3]60,000 now      | Pay 2[6>7]0,000 now      | 370,000{them:360,000, me:270,000}
            Pay 250[>0] now          | Pay 250[>0] now          | 25000{them:2500, me:2500}
            Pay [>1]250 now          | Pay 250[>0] now          | 12500{them:1250, me:2500}
            in 1[0>5] days           | in [1>2]0 days           | 25{them:15, me:20}
            in [10>15] days          | in [10>15] days          | 1515{them:15, me:15}
            for [24>12] months net   | for 24 [months>weeks] net | 12 weeks{them:12 months, me:24 weeks}
            Pay [250>300] now        | Pay 250[>0] now          | 3000{them:300, me:2500}
            is [valid>binding] now   | is [>in]valid now        | bindingin{them:binding, me:invalid}
            is [>not ]liable         | is [>not ]liable         | not not {them:not , me:not }
            is[> not] liable         | is [>not ]liable         | " not not {them: not , me: not }"
            USD [>100] net           | USD [>200] net           | 100200{them:100, me:200}
            Pay 25[0>] now           | Pay [2>]50 now           | 5{them:25, me:50}
            A/[Pay it/>]B            | A/Pay [>all of ]it/B     | all of {them:, me:Pay all of it/}
            A/Pay it[> now]/B        | A/[Pay it/>]B            | " now{them:Pay it now/, me:}"
            A/[One/Two/Three/>]B     | A/One/Two[> more]/Three/B | " more{them:, me:Two more/}"
            A/[Pay it. Not all/>]B   | A/Pay it. [>/]Not all/B  | /{them:, me:Pay it. /Not all/}
            A/Pay it. [>/]Not all/B  | A/[Pay it. Not all/>]B   | /{them:Pay it. /Not all/, me:}
            A/[One/Pay it. No/Two/>]B | A/One/Pay it. [>/]No/Two/B | /{them:, me:Pay it. /No/}
            A/[/>]B                  | A/[>text]/B              | text{them:, me:text/}
            A[/>]B                   | A/[>X/]B                 | AX/B{them:AB, me:A/X/B}
            A/[Old>Other] term/B     | A/[>New/]Old term/B      | OtherNew/{them:Other, me:New/Old}
            in [>30 ]days            | in [>60 ]days            | 30 60 {them:30 , me:60 }
            is [>not ]lawful         | is [>un]lawful           | not unlawful{them:not lawful, me:unlawful}
            is [not >]so             | [is not so>is not so]    | is not so{them:is so, me:is not so}
            [is not so>is not so]    | is [not >]so             | is not so{them:is not so, me:is so}
            A/[Old/>]B               | A/[>New/]Old/B           | ""
            A/Old/[>New/]B           | A/[Old/>]B               | ""
            A[/Old>]/B               | A[> more]/Old/B          | ""
            A/[One/>]Two/B           | A/One/[Two/>]B           | ""
            Pay [>promptly ]now      | Pay [>fully ]now         | promptly fully {them:promptly , me:fully }
            is[> not] liable         | is [>never ]liable       | " not never {them: not , me: never }"
            is 5[>%] net             | is 5[>%] net             | %%{them:%, me:%}
            is [>$]5 net             | is [>€]5 net             | $€{them:$, me:€}
            is [>non-]valid          | is [>not ]valid          | non-not {them:non-, me:not }
            价[>五百]元               | 价[>三百]元               | 五百三百{them:五百, me:三百}
            A/[>五百]/B               | A/[>三百]/B               | 五百三百{them:五百, me:三百}
            Acme[> Inc.] pays        | Acme[> Ltd.] pays        | " Inc. Ltd.{them: Inc., me: Ltd.}"
            Fees[>/New]/B            | Fees[> due]/B            | /New due{them:/New, me: due}
            Fees[> due]/B            | Fees[>/New]/B            | ""
            A/[>Pay in 30 days./]B   | A/[>See Annex 2./]B      | ""
            Is 250.[>/Pay in 30.]/B  | Is 250.[>/Add 5%.]/B     | ""
            Is 250.[> Pay in 30.] B  | Is 250.[> Add 5%.] B     | ""
            甲。[>付30元。]/B          | 甲。[>见附件2。]/B         | ""
            Is due.[> The Sel]/B     | Is due.[> Notice is]/B   | ""
            goods[> and work], paid  | goods, [>fully ]paid     | ""
            Pay [2>2]50 now          | Pay 25[0>] now           | ""
            It is [not >]due in ten days | [It is not due in ten days>It is not due in six days] | not {me:not , them:}
            [It is not due in ten days>It is not due in six days] | It is [not >]due in ten days | not {them:not , me:}
            It is [not >]due in ten days | [It is not due in ten days>It is due in six days]     | ""
            Add [->]5 to the net price   | [Add -5 to the net price>Add -5 to the full price]    | -{me:-, them:}
            It is [not >]due         | [It is not due>We need not pay] | We need not pay{them:It is due, me:We need not pay}
            A/[Pay it all/>]B        | A/Pay [it >]all/B        | ""
            Pay [it >]now            | Pay [it >]now            | ""
            Pay [1>2] or 3           | Pay 1 or [3>4]           | ""
            One[> more]/Two          | One/[Two>Three]          | ""
            """)
    void comparesByWord(String theirs, String mine, String expected) {
        assertThat(describeMarks(mergeLines(theirs, mine))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            A/It is [not >]liable at all/B/C     | A/[It is not liable at all/>]B/[>It is not liable at all/]C | not {me:not , them:}
            A/[It is not liable at all/>]B/[>It is not liable at all/]C | A/It is [not >]liable at all/B/C     | not {them:not , me:}
            A/Pay within 1[0>] days net/B/C      | A/[Pay within 10 days net/>]B/[>Pay within 10 days net/]C   | 10{me:10}
            A/Pay within [10>15] days net/B/C    | A/[Pay within 10 days net/>]B/[>Pay within 10 days net/]C   | 10{me:10, them:15} 15{me:}
            A/Pay within 10 [>work ]days net/B/C | A/[Pay within 10 days net/>]B/[>Pay within 10 days net/]C   | {me:, them:work } work {me:}
            [>Pay within 10 days/]A/[Pay within 10 days/>]B/C | A/[Pay within 10 days/>]B/[>Pay within 10 days/]C | Pay within 10 days/{me:Pay within 10 days/, them:} Pay within 10 days/{them:Pay within 10 days/, me:}
            [>Pay within 15 days/]A/[Pay within 10 days/>]B/C | A/[Pay within 10 days/>]B/[>Pay within 20 days/]C | Pay within 20 days/{me:Pay within 20 days/, them:} Pay within 15 days/{them:Pay within 15 days/, me:}
            A/[Pay within 10 days/>]B/C          | A/[Pay within 10 days/>]B/[>Pay within 20 days/]C           | Pay within 20 days/{me:Pay within 20 days/, them:}
            A/Is [not >]due/B/C                  | A/[Is not due/>]B/[>Is not due/]C                           | not {me:not , them:}
            A/Pay within 10 days/[>Insure it/]B/C | A/[Pay within 10 days/>]B/[>Pay within 10 days/]C          | ""
            A/[>Insure it/]Pay within 10 days/B/C | A/[Pay within 10 days/>]B/[>Pay within 10 days/]C          | ""
            A/Pay within 10 days/B/[Either>Neither] | A/[Pay within 10 days/>]B/[>Pay within 10 days/]Either   | NeitherPay within 10 days/{me:Pay within 10 days/Either}
            """)
    void offersNoWordingThatRepeatsMovedText(String theirs, String mine, String expected) {
        assertThat(describeMarks(mergeLines(theirs, mine))).isEqualTo(expected);
    }

    @Test
    void takesTheirsFromBeforeTheBatchReachedThePassage() {
        var scenario = new BatchScenario("Pay 250 now\n");
        scenario.addLocalEdit(Delta.insertAt(11, " or later"));
        scenario.addLocalEdit(Delta.deleteAt(4, 1));
        scenario.addLocalEdit(Delta.insertAt(4, "7"));
        scenario.logLocalEdit();
        scenario.logRemoteEdit("them", BatchScenario.parseEdit("Pay 2[5>6]0"));
        scenario.logLocalEdit();
        scenario.logRemoteEdit("third", Delta.insertAt(0, "1. "));
        scenario.logLocalEdit();

        assertThat(describeMarks(scenario)).isEqualTo("670{them:260, me:750}");
        assertThat(scenario.findMarks().get(0).conflict().users()).containsExactly("me", "them");
    }

    @Test
    void offersNoWordingsIfTheyChangedHalfOfTheBatch() {
        var scenario = new BatchScenario("Pay 250 now\n");
        scenario.addLocalEdit(Delta.insertAt(7, "1"));
        scenario.addLocalEdit(Delta.insertAt(8, "2"));
        scenario.logLocalEdit();
        scenario.logRemoteEdit("them", Delta.insertAt(4, "9"));
        scenario.logLocalEdit();

        assertThat(describeMarks(scenario)).isEqualTo("925012{}");
    }

    @Test
    void offersNoWordingsIfTheyWereStillTyping() {
        var scenario = new BatchScenario("Pay 250 now\n");
        scenario.addLocalEdit(BatchScenario.parseEdit("Pay [250>5]"));
        scenario.addLocalEdit(Delta.insertAt(5, "00"));
        scenario.logRemoteEdit("them", BatchScenario.parseEdit("Pay [250>3]"));
        scenario.logLocalEdit();
        scenario.logRemoteEdit("them", Delta.insertAt(5, "00"));
        scenario.logLocalEdit();

        assertThat(describeMarks(scenario)).isEqualTo("300500{}");
    }

    /** Users a and b change "Pay 250 now" in turn, and then the batch that made it 500 is logged. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Pay [250>300] | Pay 300[>400]  | 300400500{me:500}
            Pay [2>3]     | Pay 3[5>7]     | 37500{me:500}
            Pay [250>300] | Pay [300>400]  | 400500{b:400, me:500}
            """)
    void offersNoWordingThatSeveralUsersChanged(String first, String second, String expected) {
        var scenario = new BatchScenario("Pay 250 now\n");
        scenario.addLocalEdit(BatchScenario.parseEdit("Pay [250>]"));
        scenario.addLocalEdit(Delta.insertAt(4, "500"));
        scenario.logRemoteEdit("a", BatchScenario.parseEdit(first));
        scenario.logRemoteEdit("b", BatchScenario.parseEdit(second));
        scenario.logLocalEdit();
        scenario.logLocalEdit();

        assertThat(describeMarks(scenario)).isEqualTo(expected);
    }

    /** The first edit, of "Pay 250 now", is part of the base. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            them | Pay [250>3]    | Pay 3[>00]     | Pay [>1]3      | 1300{}
            me   | Pay [250>5]    | Pay [>1]5      | Pay 5[>00]     | 1500{}
            them | Pay 25[0>]     | Pay 2[5>70]    | Pay [>1]25     | 1270{}
            them | Pay [250>3]    | Pay 3[>00]     | Pay [3>7]      | 700{them:300, me:7}
            me   | Pay [250>260]  | Pay [2>3]60    | Pay 2[60>75]   | 375{them:360, me:275}
            """)
    void offersNoWordingsIfTheBaseHasHalfAWord(String user, String first, String theirs, String mine, String expected) {
        var scenario = new BatchScenario("Pay 250 now\n");
        scenario.logBaseEdit(user, BatchScenario.parseEdit(first));
        scenario.addLocalEdit(BatchScenario.parseEdit(mine));
        scenario.logRemoteEdit("them", BatchScenario.parseEdit(theirs));
        scenario.logLocalEdit();

        assertThat(describeMarks(scenario)).isEqualTo(expected);
    }

    @Test
    void keepsFormatsInWordings() {
        Attributes bold = Attributes.NONE.with("bold", true);
        var scenario = new BatchScenario("Pay 250 now\n");
        scenario.addLocalEdit(
                Delta.builder().retain(4).retain(3, bold).insert("0", bold).build());
        scenario.logRemoteEdit("them", BatchScenario.parseEdit("Pay [250>300]"));
        scenario.logLocalEdit();

        assertThat(DeltaCodec.decode(
                        scenario.findMarks().get(0).conflict().wordings().get(1).content()))
                .isEqualTo(Delta.insertAt(0, "2500", bold));
    }

    @Test
    void checksAnEditWhoseFormatsExceedTheSizeOfAnOriginal() {
        var scenario = new BatchScenario("Pay 250 now" + " x".repeat(1000) + "\n");
        var builder = Delta.builder().retain(4).insert("500").delete(3).retain(4);
        for (int count = 0; count < 1000; count++) {
            builder.retain(1).retain(1, Attributes.of("link", "https://example.com/" + "契".repeat(2000)));
        }
        Delta edit = builder.build();
        scenario.addLocalEdit(edit);
        scenario.logRemoteEdit("them", BatchScenario.parseEdit("Pay [250>300]"));
        scenario.logLocalEdit();

        assertThat(new OriginalChecker()
                        .checkOriginals(
                                scenario.createReader(),
                                scenario.createCheck(Originals.encodeEdit(1, 1, edit)),
                                1,
                                BatchScenario.createMeter())
                        .marks())
                .map(StoredMark::text)
                .containsExactly("300500");
    }

    @Test
    void chargesTheRunsThatTheReplayOfItsBaseRewrites() {
        int runCount = 1000;
        int formatCount = 100;
        var scenario = new BatchScenario("x".repeat(runCount) + "\n");
        var runs = Delta.builder();
        for (int index = 0; index < runCount; index += 2) {
            runs.retain(1).retain(1, Attributes.of("bold", true));
        }
        scenario.logBaseEdit("them", runs.build());
        for (int index = 0; index < formatCount; index++) {
            Attributes italic = Attributes.of("italic", index % 2 == 0 ? true : null);
            scenario.logBaseEdit(
                    "them", Delta.builder().retain(runCount, italic).build());
        }
        scenario.addLocalEdit(Delta.insertAt(0, "a"));
        scenario.logRemoteEdit("them", Delta.insertAt(0, "b"));
        scenario.logLocalEdit();
        var meter = BatchScenario.createMeter();

        new OriginalChecker()
                .checkOriginals(scenario.createReader(), scenario.createCheck(scenario.encodeOriginal()), 1, meter);

        assertThat(meter.getCost()).isGreaterThan((long) runCount * formatCount);
    }

    @Test
    void ignoresTheUnloggedEditsOfAProvisionalOriginal() {
        String padding = "padding ".repeat(10);
        var scenario = new BatchScenario("It shall promptly pay the price today.\n");
        scenario.addLocalEdit(BatchScenario.parseEdit("It shall [promptly >]pay the price [>promptly ]"));
        scenario.addLocalEdit(Delta.insertAt(0, padding));
        scenario.logRemoteEdit("them", BatchScenario.parseEdit("It shall [promptly >]"));
        scenario.logLocalEdit();
        var check = scenario.createCheck(Originals.appendProvisional(new byte[0], scenario.encodeOriginal()));

        assertThat(new OriginalChecker()
                        .checkOriginals(scenario.createReader(), check, 1, BatchScenario.createMeter())
                        .marks())
                .map(StoredMark::text)
                .containsExactly("promptly ");
    }

    @Test
    void marksADeletedWordThatAShortMoveReinserts() {
        var scenario = BatchScenario.mergeEdits(
                "The Buyer shall [promptly >]pay the full price today.\n",
                "The Buyer shall [promptly >]pay the full price [>promptly ]today.\n");

        assertThat(scenario.findMarks())
                .as(scenario.getHead().getText())
                .map(StoredMark::text)
                .anySatisfy(text -> assertThat(text).contains("promptly"));
    }

    @Test
    void marksADeletedWordThatAHeavilyRevisedMoveReinserts() {
        var scenario = BatchScenario.mergeEdits(
                "The Seller is [not >]liable for any indirect loss.\nEnglish law applies.\nEnd\n", """
                [The Seller is not liable for any indirect loss.
                >]English law applies.
                [>Both suppliers are not liable where damages were unforeseeable.
                ]End
                """);

        assertThat(scenario.findMarks())
                .as(scenario.getHead().getText())
                .map(StoredMark::text)
                .anySatisfy(text -> assertThat(text).contains("not"));
    }

    /** Each result is {@code text{wordings}} of a mark that a later paste of that text opens. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            A/It is [not >]due in ten days/B    | A/[It is not due in ten days/>]B | It is not due in ten{them:It is due in ten}
            A/[It is not due in ten days/>]B    | A/[It is not due in ten days/>]B | It is not due in ten days{}
            A/[It is not due in ten days/B/>]C  | A/[It is not due in ten days/>]B/C | It is not due in ten days{}
            A/It is [not >]due at the end of the [first>last] month/B | A/[It is not due at the end of the first month/>]B | It is not due at the{them:It is due at the}
            """)
    void awaitsThePasteOfTextThatBothDeleted(String theirs, String mine, String expected) {
        assertThat(mergeLines(theirs, mine).findAllMarks())
                .filteredOn(mark -> !mark.isOpen())
                .map(mark ->
                        mark.markedText() + "{" + String.join(", ", BatchScenario.listWordings(mark.conflict())) + "}")
                .containsExactly(expected);
    }

    @Test
    void ignoresAnOriginalThatDoesNotTransformToTheLog() {
        BatchScenario scenario = BatchScenario.mergeEdits("Pay [250>300] now\n", "Pay [250>500] now\n");
        scenario.originalEdits.set(0, Original.Edit.fromDelta(false, BatchScenario.parseEdit("Pay [250 now>500]")));

        assertThat(scenario.findMarks()).isEmpty();
    }

    @Test
    void survivesDamagedOriginals() {
        BatchScenario scenario = BatchScenario.mergeEdits("Pay [250>300] now\n", "Pay [250>500] now\n");
        var random = new SplittableRandom(1);
        for (int round = 0; round < 5000; round++) {
            byte[] bytes = scenario.encodeOriginal();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));

            assertThat(new OriginalChecker()
                            .checkOriginals(
                                    scenario.createReader(),
                                    scenario.createCheck(bytes),
                                    1,
                                    BatchScenario.createMeter())
                            .marks())
                    .hasSizeLessThanOrEqualTo(1);
        }
    }

    @Test
    void loadsNoVersionForDistantChangesAndOneForManyChecks() {
        String filler = " word".repeat(100) + " ";
        BatchScenario distant = BatchScenario.mergeEdits("[1>2]" + filler + "3\n", "1" + filler + "[3>4]\n");
        BatchScenario near = BatchScenario.mergeEdits("[1>2] or 3\n", "1 or [3>4]\n");

        assertThat(countLoads(distant)).isZero();
        assertThat(countLoads(near)).isEqualTo(1);
    }

    private static int countLoads(BatchScenario scenario) {
        DocumentReader reader = scenario.createReader();
        var checker = new OriginalChecker();
        for (int count = 0; count < 300; count++) {
            assertThat(checker.checkOriginals(
                                    reader,
                                    scenario.createCheck(scenario.encodeOriginal()),
                                    1,
                                    BatchScenario.createMeter())
                            .marks())
                    .isEmpty();
        }
        return reader.getSnapshotReadCount();
    }

    private static BatchScenario mergeLines(String theirs, String mine) {
        return BatchScenario.mergeEdits(theirs.replace('/', '\n') + "\n", mine.replace('/', '\n') + "\n");
    }

    private static String describeMarks(BatchScenario scenario) {
        List<StoredMark> marks = scenario.findMarks();
        return marks.stream()
                .map(StoredMark::conflict)
                .map(conflict -> scenario.getHead().getText(conflict.start(), conflict.end()) + "{"
                        + String.join(", ", BatchScenario.listWordings(conflict)) + "}")
                .collect(Collectors.joining(" "))
                .replace('\n', '/');
    }
}
