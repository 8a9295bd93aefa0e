package dev.lattice.sequencer;

import static dev.lattice.sequencer.ConflictFixture.DOCUMENT_ID;
import static dev.lattice.sequencer.ConflictScenarioTest.runSteps;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.sequencer.ConflictFixture.Channel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Cases that the tests of release 0.4.0 required, in the notation of {@link ConflictScenarioTest}. */
class PortedConflictScenarioTest {
    private static final String MERGE_STEPS = "a1:Pay [250>300];b1:Pay [250>500];";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            USD 250000       | a1:USD [25>30];b1:USD 2[50>75]                      | USD <3075000>
            Pay 250 now      | a1:Pay [>1];b1:Pay 250[>0]                          | Pay <12500> now
            In 10 days       | a1:In [10>15];b1:In [10>15]                         | In <1515> days
            In days          | a1:In [>30 ];b1:In [>60 ]                           | In <30 60 >days
            Is liable        | a1:Is[> not];b1:Is [>not ]                          | Is< not not >liable
            Is lawful        | a1:Is [>not ];b1:Is [>un]                           | Is <not unlawful>
            Is 5 net         | a1:Is [>$];b1:Is [>€]                               | Is <$€>5 net
            Is 250 now       | a1:Is [>-];b1:Is [250>300]                          | Is <-300> now
            Is 250 now       | a1:Is 250[>%];b1:Is [250>300]                       | Is <300%> now
            Is $250 now      | a1:Is [$>EUR ];b1:Is $[250>300]                     | Is <EUR 300> now
            A non-exclusive  | a1:A [non>semi];b1:A non-[exclusive>transferable]   | A <semi-transferable>
            Pay 250 000      | a1:Pay [>1 ];b1:Pay 250 000[> 000]                  | Pay <1 250 000 000>
            Pay 1 000 000,50 | a1:Pay [1>2];b1:Pay 1 000 000,[5>7]                 | Pay <2 000 000,70>
            价元             | a1:价[>五百];b1:价[>三百]                           | 价<五百三百>元
            Fees/The Buyer   | a1:Fees/[>4. ];b1:Fees/[>5. ]                       | Fees/<4. 5. >The Buyer
            Due. Buyer sues  | a1:Due.[> No];b1:Due.[> Each]                       | Due.< No Each> Buyer sues
            The Lessor pays  | a1:The Lessor[> ];b1:The Lessor[>s]                 | The <Lessor s> pays
            Is not due       | a1:Is [not >];b1:[Is not due>Is not owed]           | <Is not owed>
            Is not due       | b1:[Is not due>Is not owed];a1:Is [not >]           | <Is not owed>
            Pay now          | a1:Pay [>300 ];a2:Pay 30[0>];b2:Pay 300[>5]         | Pay <305> now
            Pay 1 000 USD    | a1:Pay [1>2];b1:Pay 1 000 [USD>EUR]                 | Pay <2 000 EUR>
            Is $250 now      | a1:Is [$>€];b1:Is $250[>0]                          | Is <€2500> now
            Pay ١٬٠٠٠٬٠٠٠    | a1:Pay [١>٢];b1:Pay ١٬٠٠٠٬[٠>٥]                     | Pay <٢٬٠٠٠٬٥٠٠>
            """)
    void marksTextThatNobodyWroteOnEveryChannel(String text, String steps, String expected) {
        for (Channel channel : Channel.values()) {
            assertThat(runSteps(channel, text, steps)).as("%s", channel).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            c3:Pay 30050[0>];c4:Pay 3005[0>];c5:Pay 300[5>];c6:Pay 300[>500] | Pay <300500> now
            c3:Pay [3>];c4:Pay [00500>300];c5:Pay [300>^00500]               | Pay <00500> now
            c3:Pay 30[0500 now>];c4:Pay 30[>^0500 now]                       | Pay <300500> now
            c3:[Pay 300>];c4:[>^Pay 300]                                     | Pay <300500> now
            c3:Pay [>about ]300500[> net]                                    | Pay about <300500> net now
            c3:Pay 300500[>0]                                                | Pay <3005000> now
            c3:Pay [300500>300];d3:Pay [300500>500]                          | Pay <300500> now
            """)
    void keepsAMergeMarkedThroughLaterEdits(String steps, String expected) {
        for (Channel channel : Channel.values()) {
            assertThat(runSteps(channel, "Pay 250 now", MERGE_STEPS + steps))
                    .as("%s", channel)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"3[0]0500, 7", "3[0]0500, ''", "[]300500, 1", "300[]500, ' or '", "300500[ now], 0"})
    void offersNoWordingThatRevertsAThirdUsersChange(String pattern, String text) {
        var fixture = ConflictFixture.createWithConflict(Channel.DECLARED_STREAM);

        fixture.replaceText("carol", 3, pattern, text);

        assertThat(fixture.listConflicts("")).isNotEmpty();
        assertThat(fixture.listWordings("")).doesNotContain("300");
    }

    @ParameterizedTest
    @EnumSource(names = "DECLARED_STREAM", mode = EnumSource.Mode.EXCLUDE)
    void marksALineFormatThatAConcurrentSplitMoves(Channel channel) {
        var fixture = new ConflictFixture(channel, "Fees\nPay");
        Delta format = Delta.builder()
                .retain(4)
                .retain(1, Attributes.of("block", "h1"))
                .build();
        fixture.saveEdit("alice", 1, format, References.NONE);

        fixture.replaceText("bob", 1, "Fe[]", "\n");

        assertThat(fixture.listConflicts("")).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"DECLARED_STREAM", "STREAM_AT_LEVEL_4"})
    void savesEditsWhileTheCheckOfAFreezeIsStalled(Channel channel) {
        var fixture = new ConflictFixture(channel, "Pay 250 now");
        fixture.replaceText("alice", 1, "Pay", "Owe");
        fixture.replaceText("bob", 1, "now", "then");
        fixture.node.runForMillis(100);
        fixture.node.disk.setStalled(true);
        long freezeId = fixture.gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0));
        fixture.node.runForMillis(100);

        fixture.sendEdit("alice", 3, Delta.insertAt(0, " "), References.NONE);
        fixture.node.runForMillis(50);

        assertThat(fixture.getSeq()).isEqualTo(4);
        assertThat(fixture.gateway.hasResponse(freezeId)).isFalse();
        fixture.node.disk.setStalled(false);
        assertThat(((DocumentResponse.Frozen) fixture.gateway.awaitResponse(freezeId)).seq())
                .isEqualTo(4);
    }

    @Test
    void listsEverySavedConflictAlthoughTheDiskStalls() {
        var fixture = new ConflictFixture("Pay 250 by the end of May");
        fixture.replaceText("bob", 1, "May", "June");
        fixture.replaceText("alice", 1, "250", "300");
        fixture.node.runForMillis(2000);
        fixture.node.disk.setStalled(true);
        fixture.saveEdit("bob", 2, ConflictFixture.createReplacement(4, 3, "500"), References.NONE);

        long listId = fixture.gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.ListConflicts(""));
        fixture.node.runForMillis(20_000);
        fixture.node.disk.setStalled(false);

        assertThat(FakeGateway.getErrorCode(fixture.gateway.awaitResponse(listId)))
                .isEqualTo(ErrorCode.OVERLOADED);
        assertThat(fixture.listConflicts("")).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void marksAMergeThatARestoreCompletes(Channel channel) {
        var fixture = ConflictFixture.createWithConflict(channel);
        fixture.replaceText("carol", 3, "300[500]", "");

        fixture.restoreVersion("carol", 3, 4);

        assertThat(fixture.readMarkedText()).isEqualTo("Pay <300500> now");
    }

    @Test
    void offersNoWordingThatRepeatsAClauseThatARequestMoves() {
        var fixture = new ConflictFixture(Channel.REQUEST, "A\nIs not due\nB\nC");
        fixture.replaceText("alice", 1, "not ", "");
        Delta move = Delta.builder()
                .retain(2)
                .delete(11)
                .retain(2)
                .insert("Is not due\n")
                .build();

        fixture.saveEdit("bob", 1, move, References.NONE);

        assertThat(fixture.listConflicts("")).isNotEmpty();
        assertThat(fixture.listWordings("")).noneMatch(wording -> wording.contains("Is due\nB"));
    }

    @Test
    void offersNoMergeOfTwoUsersAsAWordingAtLevel4() {
        var fixture = ConflictFixture.createWithConflict(Channel.STREAM_AT_LEVEL_4);

        fixture.replaceText("carol", 1, "250", "700");
        fixture.failOver();

        assertThat(fixture.readMarkedText()).contains("<300500700");
        assertThat(fixture.listWordings("")).isSubsetOf("300", "500", "700");
    }

    @Test
    void marksARestoredMergeAfterAFailoverAtLevel4() {
        var fixture = ConflictFixture.createWithConflict(Channel.REQUEST_AT_LEVEL_4);
        fixture.replaceText("carol", 3, "300500", "7");
        fixture.replaceText("carol", 4, "Pay 7 now", "X");
        fixture.node.runForMillis(20_000);
        fixture.failOver();

        fixture.restoreVersion("carol", 3, 5);

        assertThat(fixture.readMarkedText()).isEqualTo("Pay <300500> now");
    }

    @Test
    void marksADeletedWordThatARequestMovesAtLevel4() {
        assertThat(runSteps(Channel.REQUEST_AT_LEVEL_4, "To now pay it", "a1:To [now >];b1:To [now >]pay [>now ]"))
                .contains("<");
    }

    @Test
    void marksAMergeThatARequestCopiesAndThenDeletes() {
        String steps = MERGE_STEPS + "c3:Pay 300500/End[>/Pay 300500];c4:[Pay 300500/>]";

        assertThat(runSteps(Channel.REQUEST, "Pay 250/End", steps)).contains("<");
    }
}
